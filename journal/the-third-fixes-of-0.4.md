# The third fixes of 0.4, and what they cost

Date: 2027-01-09. Kind: record. Status: current.

## What we learned

The bugs that are left are the ones that resist. Outside tests attacked each fix within half an hour, and we undid a fix whenever what it broke was as bad as what it mended. Each design is in the history, and its bug's page has the hash.

| The fix | What broke | What came of it |
|---|---|---|
| A node rewrites moved rules, so that they go on with Prometheus's series | Ratios of old and new rules never matched: T1410 to T1414 | Undone. T144 has now beaten two designs |
| A label lists the tags that a Datadog series has from its host | A sum doubled, and a ratio was empty: T1480 to T1482 | Undone. T1323 is open |
| Renamed series are let in beyond `max_series` | They took the rules' room: T1424 | Undone. T1184 is open |
| Punctual alerts meet silences by the time of their data | A silence that was made by hand no longer counted at once: T1490, T1491 | Undone. T1302 is open |
| Senders are awaited whose node the load balancer has lost | A restart of that held a true page without end: T1444 | Undone. T720 is open |
| The containers that a host lists are that host | A cut site paged: T1441 | Undone. T1141 is open |
| A group that came earlier is only a neighbour | A rename in two steps paged: T1417 | Undone. T1021 is open |
| Comparisons align their histograms | `info` read the wrong time: T1483 | Undone. T924 is open |
| A node's short loss is an outage for SDKs | A simulation's pages came late | Undone before that was traced. T1322 is open |
| Deletions and deleted tenants outlast recoveries | T1430 to T1435 | Mended, but for a part of T1433 |
| Shards forget dropped series | Old series got 400: T1420 | Mended in part |

[The second fixes](the-second-fixes-of-0.4.md) taught that a guess about who a sender is, or what a user meant, breaks. Everyone had read that, and five of the undone fixes were such guesses all the same. Three more had their cost written on their page, and a test then showed that cost to be a false or a held page. A cost of that kind is a regression, and needs no test to prove it.

The 205 false pages of A17 were reproduced in small, on 1a1dfa2e only: in two starved runs of nine, and in none of nine on today's code.

## What is still worse than in 1a1dfa2e

| Page | When |
|---|---|
| T1323, T1184, T1421 | Datadog's host tags merge two series, need room when they change, or are restored |
| T1141, T861, T1445, T1442, T1500 | A dead host passes for a site, so it sends a notice and pages two hours late |
| T1420 | A drop rule is lifted after its series' room was asked for |
| T1433 | A tenant that 1a1dfa2e deleted and restored needs `--tenant` in a later restore |
| A2, A33, T602, T722, T730, T830 | As [before](the-second-fixes-of-0.4.md#what-is-still-worse-than-in-1a1dfa2e) |

## What no outside test has tried

T1050, T1380, T1345 and T1347, the faults that the fixes of A19, A23 and A25 are for, and the mends of T1415 to T1445.

## Tests that failed now and then

CI refused the second fixes for a test that failed in one run of six. So we repeated the packages' tests 86,863 times in all, and those of real processes 1,206 times, on a machine with up to four times as much load as cores.

| Test | Cause |
|---|---|
| `TestReplicasThatNobodyCanRepairGoOnServingAndKeepTheirLog` | [It took an unknown outcome for a refusal](changed-tests/a-write-of-unknown-outcome-beside-a-repair.md) |
| `TestAnUnseenRequestIsNeverEvicted`, `TestANodeThatCannotRenewTheKeysRefusesRetryably` | [Races in the tests](changed-tests/two-tests-that-raced-their-own-ends.md) |
| `TestAnAddressThatWastesHandshakesIsTurnedAwayUnlessTenantsUseIt` | A bug, T1470 |
| `TestARetryThatPassesALongQueueAgainIsAwaited` | Two orders of maps and a missed wakeup, in the product. See T1380 |
| `TestAWaitForAPausedNodeIsNotBlamedOnTheLoadBalancerOrALimit` | [It counted on a second cause](changed-tests/a-second-cause-by-chance.md) |
| `TestAPairIsTimedBesideAPeerAndProfiled` | Probably slow syncs. Its periods of 2 s made 2,394 blocks, each with a sync. With 130 ms added to each, it took 126 s in place of 26, but did not fail. With periods of 15 s it makes under a third of the syncs |

## The cost with 30,000 tenants

[A41's page](bugs/a41-30000-tenants-do-not-recover-from-a.md) has three runs of each build on four cores. In good health the fixes so far take 12% more processor time and 6% more memory, by the medians. The worst new run was overloaded with no fault.
