# The second fixes of 0.4, and what they cost

Date: 2027-01-09. Kind: record. Status: current.

## What we learned

Every fixer had read [what went wrong the first time](the-first-fixes-of-0.4.md), and was told that what worked in 1a1dfa2e must give the same result. Outside tests of their fixes still found 36 regressions, most within a quarter of an hour. So a warning does not replace the test, and the time to mend must be planned.

| The fix | What broke | What came of it |
|---|---|---|
| A label for senders that take turns in a series | Right series were doubled: T1180 to T1182, T1186, T1187 | Undone. T627, Y640, A7, A10 and T732 are open |
| `rules apply` adds Prometheus's external labels | Other senders' rules got them: T1102, T1103 | Undone. It names the rules, and T144 is open in part |
| Sites are sources of their own | Small hosts passed for sites, and the common source lost its members: T1140 to T1144 | A site is followed in addition, and needs three hosts |
| A restore records lost time again | It took deleted input for lost: T1160, T1161, T1165 | It replaces only what it has reproduced |
| 503 in place of 413, and awaiting a sender that repeats a 400 | A retry that cannot succeed held others' pages: T1183, T1146 | Undone |
| Senders overrule the nodes' clocks | One sender or old request stopped right nodes: T1220 to T1222 | Undone in part |

The fixes that held add a fact which a node knows for certain, such as what a rule reads, or the former name of a series that a setting renames. Those that broke inferred who a sender is, or what a user meant.

## What is still worse than in 1a1dfa2e

| Page | When |
|---|---|
| T1141 | A host that scrapes three containers of its own passes for a site, so its death sends a notice in place of its page |
| T1183 | A request with more series than a small node holds gets 503 without end |
| T1184, T104 | A change of a Datadog host's tags needs room for both sets of series, and can double a sum for one flush |
| T233 | Points are deleted while a restore mends the records that rest on them |
| A2, A33, T602 | Most addresses share a fast clock; a tenant's senders are always slow; most storage nodes have a wrong clock |
| T722, T861, T730, T830 | What is left of the first fixes' regressions. T862 is bounded by a retry horizon |

## What nobody has checked

- No outside test has tried the mends of these regressions. Their own scripts pass, but for T1204's, which wants success where it now gets 409.
- A second reader found six changed tests less strict, as their pages in [changed-tests](changed-tests/README.md) say.
- Several new tests of rules, tools and late data were not seen to fail without their fix.

## Tests that failed now and then

Two runs of the 681 tests of real processes had four failures, each once.

| Test | Cause |
|---|---|
| `TestEveryFormatGivesTheSameAnswers` | Very probably [a quantile that ties](changed-tests/a-quantile-that-ties.md) |
| `TestAWriteThatAProxyKeepsOpenBringsNoDeletedPointBack` | The write got 204, and its point did not come back. By reading, it was served before the node's pause began. The harness now waits for that |
| `TestOwedWindowsAreMadeUpOnceThereIsRoom` | Starved. In the second run its node had under half a core, went on steadily, and passed after 165 s. Alone it takes 40 s |
| `TestAPairIsTimedBesideAPeerAndProfiled` | Its history was not sealed in two minutes. Not traced, so a stall is not ruled out |

The load was about 150 on 32 cores. The tests took half as much processor time again as `costs.txt` says, so the pool overfilled the machine. We don't know how much of that is the fixes' and how much the machine's. The pool now gives tests of nodes half as much room again. No test's limit was changed.

## The cost in good health

The method is [that of the first fixes](the-first-fixes-of-0.4.md#the-cost-in-good-health).

| | 1a1dfa2e | 2e714b11 |
|---|---|---|
| Cores | 3.00, 3.12, 3.13 | 3.16, 3.24, 3.21 |
| Memory, GiB | 5.98, 6.18, 5.93 | 5.92, 5.96, 6.15 |
| Dashboard p99, ms | 17.2, 16.1, 17.6 | 16.4, 17.0, 15.7 |
| Write p99, ms | 79.4, 79.0, 80.4 | 82.1, 82.5, 82.0 |
| Delay of evaluation, p99 of some 200, s | 37.7, 34.6, 34.9 | 37.3, 38.2, 60.3 |

That is about 4% more cores, and 3 ms on a write's p99. The first fixes showed neither. Following sites adds work to every request and is the likely cause, but no run has told the fixes apart. A delay of 60 s was the worst in all three new runs, and in one of the old.
