# Checking the promises during the fixes of 0.4

Date: 2027-01-09. Kind: record. Status: replaced by [the next check](promise-check-at-version-11.md).

## After the first fixes

An outside test ran 52ce6e3e on four cores. It recorded what clients sent and got back, and checked that against a list of 205 promises from the brief and the documents.

| Run | Faults |
|---|---|
| Nodes with roles, on slow disks | Overload, kills, pauses, resharding, wipes, cuts and dark nodes |
| With S3 | Slow disks, power cuts, outages of the bucket, resharding and damage |
| Nodes with roles, on slow disks | Overload alone |
| From 1a1dfa2e | A rolling upgrade among cuts and wipes |
| Plain | Slow disks and power cuts, with a longer calm at the end |

No acknowledged point was lost in 22.5 million comparisons, and no page in the records was false. Two runs ended while senders were still awaited, so they say less about rules.

Of the promises, 132 held, 13 broke and 60 were not checked. Many held by one case only. The unchecked ones are mostly of the pager, access, operating, the UI and scale. The broken ones came from stories written after reading the code, as in every earlier check: T900 to T904, T925 and T880.

## Older leads that were run

Two further tests, of clients and of the operator's tools, ran these. Most ran once.

| Lead | Verdict |
|---|---|
| A gateway's pool answers out of order, or its backlog passes for a slow clock | No false page at 107 s and 155 s behind |
| A gateway catches up slowly | T904 |
| A recorder over a limit | No hole, but T901 |
| Ten recorders in a chain, on disks that sync in 2 s | Right values and pages. The slowest page took 72 s |
| 40 SLOs from Sloth, through an edit and a kill | Only the two that burned paged |
| Revocation across a real cut | 401 within 5 s at the others, and 503 at the cut node after 123 s |
| Senders with tokens, without a majority | No false page |
| An alert that is resolved and posted again with the same start | It pages, as in Alertmanager |
| Odd values in Datadog's JSON, its fractional intervals, Telegraf's sample rates | T923, T926 and T927 |
| `changes` of a histogram with empty buckets | T924 |
| Resharding's fences across `recover` | They held, but the runs found T941 and T942 |
| A second restore repeats deltas | Sums were exact after four |
| Histograms conflict where imports overlap | They did not. Prometheus's sealed blocks were not tried |
| Two replicas end in one zone | Not seen |
| Two recoveries in a row | Points were whole in six seeds, but T940 |
| The warning after a longer retention | T944 |
| A short `replay --record` before a long one | T945 |

The steps of backup.md, upgrading.md and moving-from-prometheus.md were played in their order with senders and rules. Left out were the migration from b60e70b, a store that is unfit, and moving from Mimir, VictoriaMetrics or Datadog.

## Fuzzing

Ten fuzzers of the way from a write to an answer ran for ten minutes each, and none failed. They had one worker each on a busy machine, so some got little done.

| Fuzzer | Inputs |
|---|---|
| Datadog, OTLP, and OTLP in JSON | 1.6 million, 1.2 million and 167,000 |
| Remote write 1 and 2, and line protocol | 675,000, 754,000 and 542,000 |
| Chunks, tallies and stored histograms | 1.6 million, 1.5 million and 50,000 |
| Queries against Prometheus | 484 |

Remote read has no fuzzer.

## After the second fixes

Another outside test ran 2cd29d4a in the same way. Three recorded runs had 41 faults, lost no acknowledged point in 38.7 million comparisons, and sent no false page. One ended while its tenants were still held.

Of the 205 promises, 159 held, 22 broke and 24 were not checked. The unchecked ones are of scale, clocks, the UI, sign-in and older upgrades. The broken ones are T1300 to T1304, which were new, and A9, A30, L60, P650, T371, T711, T900, T925, T944 and T1021, which were known.

| Lead | Verdict |
|---|---|
| An edited group gives way for ever | Not seen in six tenants |
| An early spell is cut short by a silence | Not seen, at an Alertmanager or a pager |
| An SDK's gap with `__type__` and `__unit__` | No page |
| A recorder's interval is shortened in a cut | T1300 |
| Thirteen other changes in a cut, a retention rule among them | No false page |
| A shared `instance` passes for one sender | Not in a cut of one of two named sources |
| An Agent's first write overwrites a lateness | T1346 |
| An empty label name stops its group | Only in 1a1dfa2e |
| Sign-in in a browser, with a mock provider | It held |
| An upgrade, a rollback and finalizing among kills, wipes, pauses, deletions and a resharding | It held for two seeds |

### Real senders

Three nodes ran 2cd29d4a behind HAProxy. Each sender had its default retries and no header, two sites of four hosts, and seven rules. In each fault one host died and two breached. Each cell is one run at a tiny load.
A number says that no page was false or lost and no point missing, and gives the seconds until the dead host's page. With a star, the wait ran into the next fault.

| Fault | Prometheus | vmagent | Collector, HTTP | Collector, gRPC | Datadog |
|---|---|---|---|---|---|
| A node is killed for 120 s | 46 | 37 | 40 | 44 | 143 |
| A node is paused for 120 s | 54 | 56 | 64 | 402* | 621* |
| A node is dark for 180 s | 26 | 28 | 25 | 113 | 322 |
| Two nodes are killed, and then three | 156 | 158 | 165 | 278 | 278 |
| The load balancer is down for 1 min | 110 | 112 | 109 | 135 | 221 |
| For 3 min | 220 | 235 | 220 | Drops | 332 |
| For 10 min | 647 | 671 | Drops | Drops | 758 |
| One site is cut off for 240 s | 292 | T1321 | 107 | A20 | 376 |
| A rate limit under the load, for 7 min | 451 | 454 | Drops | Drops | 565 |
| Each sync takes 1.5 s, for 7 min | 91 | 87 | 91 | 79 | 97 |

"Drops" means that the Collector gave points up after its 300 s. None had been acknowledged, but **after the load balancer's outages the holes paged for live hosts.** No overload of the processors was run.

## After the third fixes

An outside check of b21bbbbe ran two recorded loads, on 3 and 5 nodes with 35 faults in all, and 23 stories. 158 promises held, 14 broke and 33 were not checked. *Held* may rest on one case. In the recorded loads no acknowledged point was lost, doubled or missing from a complete answer.

| Bug | Promises broken |
|---|---|
| P650 | B1, B13, G10, Q3, R17 |
| A30 | B1, G10 |
| A9 | B7 |
| L60 | B10 |
| T1021 | R3 |
| T1302 | P1, P11 |
| T711 | P8 |
| T1303 | D12 |
| Not explained: in one case of 46, a deleted group's page ended 9 s before the deletion | R7, R21 |

The stories with real senders did not start. One check of holds with a kill and an edit timed out after 480 s on four busy cores, and was not traced.
