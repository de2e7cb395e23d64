# Trouble makes less work

Date: 2027-01-08. Status: current. [Fixed bounds](overloads-that-end.md) were added later, since these savings did not end the overloads.

Area: Tenants, strangers and overload

**Problem.** A cluster in trouble did more work than one in health. With the load balancer down, four nodes evaluated 3,383 rules a second early, where 1,500 come due, and used as much processor time with no writes as with all.
One slow node set off over 1,200 elections in 65 groups, and each new leader parsed its rules again. With 30,000 tenants, a change of `_default` could stop the cluster for good.
[The admission controller](admission.md) decides what goes first. This page is about not asking for the work at all.

**Invariants.**

- An early pass is repeated only if it could find something new.
- A group that is behind waits no longer for its turn than a healthy one would. One that is held waits an interval longer at most ([C671](bugs/c671-early-passes-that-starved.md)).
- A leader moves for processor time only to a node that has some to spare.

*The large load* is `tidemark-lab bench --tenants 30000 --rules 400000 --qps 10 --fill 2m --range 2m` on six nodes. *The half load* has 15,000 tenants and 200,000 rules.
Unless a row says otherwise, the runs shared a machine with other work, on which the same steady phase took 1.1 cores once and 1.6 the next time. So trust the counts, and not the latencies.

## A change of `_default`

We started the large load on d4e525f4 to profile it in health, and it never got there. On six cores it collapsed at the benchmark's change of `_default`, and each node logged three to nine pauses of its intake.
We had put that down to one long hold of the catalog's lock. But 90 s later a fifth of a node was still in `configureTemplate`. The change took longer than the 1.5 s after which an attempt is sent again, so it was applied over and over, twice on each node.

| Choice | Verdict |
|---|---|
| Working a tenant's settings out when it is first read | Not built. It costs nothing, but `Revision` must change exactly when the settings do, and every reader would have to write. |
| **Copying only the named settings, to the tenants that do not override them** | Kept. `BenchmarkChangeOfTheTemplate` fell from 387 ms and 123 MB to 62 ms and 23 MB. A repeated change replaces no tenant. |
| **Doing that beside the copy, and swapping it in** | Kept. Writes now wait for none of the 62 ms. |

The oracle is a copy built from the snapshot, which decodes everything anew.

## Early passes

A rule that found a series awaited looked again every 3 s. Three things can change what it finds: a write, a change in the tenant's troubles, and time, since some gaps are given up a horizon after they closed.

| How to know that nothing has changed | Verdict |
|---|---|
| Looking less often | Not built. Pages would come later. |
| A query that only lists the lagging series | Not built. It is exact, but by the profile that listing is half of a pass on the nodes, and the calls remain. |
| Asking whether those very series were written | Not built. It needs another call, and the halves of a pair have other IDs than the series that a rule sees. |
| Only late writes count | Wrong. A point that is on time ends a wait that is only for silent series. |
| **One number for the tenant's writes, in its outlook** | Kept. The node that reads a series also says whether it `Stays`, by asking the same function again with the clock far ahead. So the ruler knows none of the watermark's rules. |

With the load balancer down, early evaluations were 1,500 a second, one for each window. An earlier run of 8159ec6b with the same command had 3,383. While the senders caught up they peaked at 2,200.
A large tenant is written all the time, and a pair never `Stays`, so those retry as before. A random test checks `Stays` against `Outlook.Series`, and the simulations run with the real number.

## Outlooks and `/metrics`

Each node asked for the outlook of every held tenant once a second, which is eight readings, and read its own watermark five times a second. That was 11 to 16% of a node. A tenant's outlook is never further on than one partition's,
so now the owner's is read once a second, and the others only if that shows work, or after 10 s. With all 15,000 tenants of the half load held, outlooks took 5% of a node.

**A mistake.** The first version paged falsely in `TestOnlyAnSDKsGapWithinAnOutageIsListedInsteadOfPaged`. The ruler learns of outages from the outlooks that it happens to see, and now missed the end of one. It takes them from the owner's own outlook too.

`/metrics` still looks at every tenant, but only in the partitions that the node leads, and one survey serves all scrapes for 50 times as long as it took. Scraped every 5 s with all tenants held, it took 0.6% of a node. Frequent scrapes had taken up to 30%.

## Catching up

With the controller, all 512 of the ruler's places filled with early passes that waited for admission, and no current window could even ask. So current windows, early passes and old windows each have their own places,
and only 16 of the later two wait for admission at once. The rest stay in their queues, where the watermark may spare them the pass.

After a hold *every* window is old, and a busy node admits those about one at a time. Meanwhile no early pass runs, so the lowest class held every page.

| Choice | Verdict |
|---|---|
| Early passes go on while a group waits | Not built. One costs about as much as catching up, and decides a quarter of the benchmark's rules. |
| A short backlog counts as current | Not built. That is the old rush, now ahead of dashboards. |
| **A group that is still behind gets the turn of its next window** | Kept. Groups' phases are spread over their interval, so the work is too. In the test, with one old window admitted a second, 128 groups catch up within an interval and 16 s. |

At first each window of a batch asked for admission again, though its results had been read. The test showed that, and now only the first does.

A node keeps the parsed groups of a partition for ten minutes after it has ceased to lead. That helps only when leadership returns, and we did not measure it by itself.

## A rolling restart

Each stop of a node raised the writes' p99 for three seconds. The successors parsed their 2,500 new groups at once, as did the node that had just returned: 1.9 s of processor time each.
Now a group that has nothing to do but its next window is parsed when that comes due. These are single runs of the half load with `--scale 0.2 --scenario rolling`, on six shared cores that were 60 to 64% busy:

| | Write p99, ms: steady and rolling | Dashboard p99, ms | Oldest window, s |
|---|---|---|---|
| Parsed at once | 136, 966 | 89, 341 | 27 |
| The same again | 125, 564 | 83, 261 | 21 |
| **Parsed when due** | **115, 215** | **58, 124** | **18** |

A healthy window is 17 s old. No write failed.

## Leaders

A node whose ticks were late handed over all its groups at once, and got them all back a minute later. A starved node also has long round trips, so it fled by the rule for slow links too, which asked nothing of the successor's load.
These are elections on simulated time, with six nodes:

| | Before | Now |
|---|---|---|
| Five nodes are busy, and each is starved in turn, for two minutes (96 groups) | 336 | 0 |
| One node keeps up with 16 of its 32 groups: the second three minutes | 192, and it leads none or all | 0, and it leads 26 |

We did not give the balancer a cluster-wide budget. Each node already hears its peers' health, and needs no catalog for that. Replicas are still placed without regard to a node's size, and nothing steers writes away from a slow node.

## A slow node and a lost zone

These are single runs with all of the above and the controller, on nodes of one core each, which the benchmark shared. None had a wrong answer or a false page, and every refusal was retryable.

| Trouble | Build | Busy | Dashboard p99, ms: steady, and in it | Write p99 | As before after, s: writes, dashboards, windows |
|---|---|---|---|---|---|
| One of four nodes runs a fifth of the time for 60 s | ba2a9822 | 69% | 510, 2,724 | 466, 4,902 | 28, not in 150, 101 |
| The same load, while the machine was half as busy | d4e525f4 | 49% | 124, 302 | 178, 939 | 55, 59, 97 |
| One of three nodes for 40 s, side by side | ba2a9822 | 55% | 421, 2,881 | 464, 5,001 | not seen to its end |
| The other side | d4e525f4 | 56% | 435, 2,089 | 544, 3,107 | not seen to its end |
| A zone of the half load is lost for 60 s | d3ee32d4 | 55% | 173, 982 | 213, 986 | 20, 6, 57 |

The first two rows looked like a regression in health, so we ran the next two, in which the builds are alike in health. **With a slow node they show no gain, and perhaps a loss:** the senders' backlog was 50 s half a minute later, where the old build had none.
We did not trace that. Among three nodes, the slow one and one busy peer are *most*, so it may have kept its leaders. Among four it handed all over once, in about 20 elections. The old build did not collapse here, as it had at 79%, so the gain for leaders is shown only on simulated time.

Windows cannot be as before within 90 s of a refusal, since that is the retry horizon for which it holds its tenant. The lost zone misses the aim of 200 ms by far, and was not profiled.

## The benchmark

The first rolling restart held every tenant from its first stop, although no probe failed. The benchmark's agents chose a node for each request and wrote straight to it, so each node was a *source*, and fell silent when it stopped.
With `--probes` their requests now look as a load balancer's do. Senders that really balance by themselves are still held by a rolling restart: 125 s in that run.

Even in health, such senders had a fifth of 2,000 tenants held, some for three minutes, because each node hears a small tenant at uneven times.

With as many tenants as hosts, no service has two hosts, so no incident is cued and no page is checked. The half load had 16 pages to check with `--scale 0.2`. We could not run the large load on six cores, which it fills.

## A second reading

A second reader looked for wrong behaviour here and in [the controller](admission.md), and found two things that could starve: [a returning replica](bugs/c670-paced-for-good.md) and [a held group](bugs/c671-early-passes-that-starved.md).
Both came from reading. No simulation could have shown them, since those admit all work at once. The rest held:

| Tried | Result |
|---|---|
| The simulation of alerts, changed so that an intake is slow again and again for up to 17 s, and admission takes up to 20 s | No false or lost page in 1,200 new seeds, half of them with both changes, nor in 150 with slow intakes at version 8. The change was not kept. |
| Running each early pass that sleeping would have spared, to see whether it finds a transition | None of 1,818 did. Recorded points were not compared. |
| Three nodes on one core, of which one is frozen for 6 s and later runs a twentieth of the time | All 94 pages came, none was false, and no answer was wrong. |
| A node killed for 40 s, on two cores that other programs keep busy | All 88 pages came in each of two runs. The latest took 298 s in one, which was not traced, and 155 s in the other, where the watermark awaited sources. |
| `verify` with new seeds: the upgrade from 8159ec6b, and starving, pausing and killing | Every promise was kept, in one run each. |
| The scenario `slow` on busy cores, once, beside 8159ec6b | Nothing was refused, but **write p99 was 602 ms against 255**. Our guess is that leaders now stay on a slow node while its peers are busy. |

The swap of `_default`, the kept rules and the handovers of a node that stops, drains or has a failing disk were only read. A cgroup's limit was not tried.

## Two failures of tests

- **The operator's alerts.** `TestTheOperatorsDashboardAndAlertsWorkOnALiveCluster` failed once in CI, waiting for exactly three alerts after a second node's death. It does not print what it saw. With that added, one of 27 raced runs on crowded cores had `TidemarkQueriesFailing` too: a rule had been due as its partitions lost their majority, and was tried 17 times. Nobody gets those answers, so that alert now counts only dashboards' queries. The test is unchanged.
- **One query hung, and we do not know why.** A step of `TestAPairsRateDependsNeitherOnTheRangeNorOnAResharding` once ran out its 60 s on two crowded cores. About 190 later runs passed, so there is no dump of its goroutines. The scheduler's queues look at their waiters every 25 ms, which speaks against a lost wake-up there.
