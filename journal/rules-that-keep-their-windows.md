# What do real rules cost?

Date: 2027-01-10. Status: current.

The benchmark's rules were thresholds on a few dozen series, and [cost little](cost-of-a-rule.md). `tidemark-lab bench --rule-mix real` adds Kubernetes-style joins, burn rates of up to six hours and recording rules.
An evaluation then took 1.5 to 2 ms of processor time, or 20 to 27 cores for 400,000 rules. **It now takes about 0.9 ms. The aim was 0.35, and that is missed.**

## The figures

A rule's cost is the cores of six nodes, less those of the same nodes without rules, over the evaluations a second. All variants of a row ran at the same time on one crowded machine, once, with `--qps 0 --fill 6h`. No answer or recorded value was wrong.

| Processor ms for each evaluation | Before | Steady reads | And windows over 5 min | And one side of `and` | And windows over 1 min | And less packing |
|---|---|---|---|---|---|---|
| 30,000 rules, 210,000 series, 95 s after the fill | 1.54 | 1.37 | 1.20 | 1.06 | | |
| 10,000 rules, 70,000 series, 6 min after the fill | 2.04 | | | 1.08 | 0.99 | 0.96 |
| The same run, by the nodes' profiles | 2.01 | | | 0.98 | 0.92 | 0.87 |
| An earlier run of that size, with the second row's 0.37 cores for no rules | 1.89 | | | 1.62 | 1.47 | |

The last row is the worst. Its base of 0.37 cores is borrowed from a run at another load, and its scans alone went from 0.78 to 0.49 and 0.43 ms. In the third row they went from 1.22 to 0.48, 0.41 and 0.39.

**The first row misled us.** So soon after a fill, the heads still held much of it, and copying and decoding them was a fifth of all. A node that has run for five minutes has under 20 there, and reads the rest from chunk files.
By the first row, short windows were not worth keeping. By the second they are, just.

## Steady reads

A group was treated like a panel: above 3 ms it was spread over all nodes, and each call paid every task's fixed cost. It now goes to the fewest nodes, unless it takes half a second.
`fanout` plans the calls as if all were well, and then moves only the partitions of a node that is unfit. Planning among the fit alone would move the others' too, and they would lose their windows just when a node fails.

At first a node was unfit if it had lately answered one probe late, or lost to one hedge. By the counts of hedges at full size, that would be true of most nodes. It now takes [lasting slowness](one-round-trip.md#slow-beside-the-others).

## Kept windows

A rate depends on a window's first and last points, their number, and the points around each reset. An *outline* lists those, and as many of the points after the first as fit in 103 bytes. An evaluation reads the new points, and now and then 32 more of the oldest.

| Question | What won | What lost |
|---|---|---|
| What of resets? | The outline lists up to three | Reading such a window in full. One of the benchmark's series in ten has a reset within six hours, and would cost more than the other nine |
| Whose are the outlines? | A group's, by range, so both sides of a ratio share them | A selector's, at 344 bytes for each series and rule |
| What invalidates one? | An overlapping write of that series, at a time that some outline covers. Or a deletion, a change of blocks other than a seal, or a change of settings | Any overlap in the tenant's partition. A failed zone makes retries everywhere, and all windows would be read in full at the worst moment |
| And a write in the middle of a read? | Look at the count of rewrites again afterwards | Nothing. The older end might get the new point while the count lacked it, which is the answer of no moment |
| Early passes | Use the outlines, and leave them | Moving them on, so that the group's own window is behind them |
| `max_query_points` | Counts the points that were left out | Counting those read. A rule would work until a failover |

The seeded test found a hole that we had argued away: a retention that is lowered and raised again drops points between two evaluations. The key now has the revision of the tenant's settings, as the cache of results does.

**Memory is the price.** The 10,000 rules kept 47 MB for ranges over five minutes, and 136 MB with the shorter ones. For 400,000 that is 1.9 and 5.4 GB. So the short ones buy about one core for 3.5 GB, and get only half of the budget.

Pairs, native histograms, deltas and hosts' tags are read in full. So are functions that need every point, such as `predict_linear` and `avg_over_time`, and series that came back after they were forgotten.

## One side of an `and`

`a and b` is empty if either side is. A rule first reads the side with the shorter range. If that has something it tries the other next time, and if both do, it reads the whole for ten minutes. A side that is read is read whole: narrowing it to the other's labels would make a new selection each time, to save the last tenth.

PromQL evaluates both sides, and fails if either does. So a side is left out only if its form cannot fail. That leaves limits, and two series that differ only in their type or unit. A rule that first met a limit when it should page would lose that page.
So the whole is evaluated at first, about once an hour, and for as long as it fails. Every ten minutes would show it sooner, but each time reads six hours of every series.

## What is left

| Of 0.87 ms, by the profiles | ms | Its floor, and what is in the way |
|---|---|---|
| Going through series: heads, outlines, files after a snapshot, kernels | 0.27 | About 0.01, at two cache lines for each series. A head can be decoded only from its start, and each series goes through the reader and the pipeline by itself |
| Selecting them, and the rest of the scans | 0.12 | Near 0, if a group's selections and compiled pipelines stayed on the node. It sends them anew each time |
| The ruler, with merging and joining | 0.16 | About 0.02 |
| Calls, waking threads, and storing recorded series and the groups' state | 0.32 | A group of 20 rules makes a probe of every node, two or three calls and a commit. At 333 evaluations a second few of those share a system call, so a full cluster should pay less |

The last two rows alone are over the aim, and no way of reading touches them. We did not build the batches from the head, or keep compiled matchers: compiling was about 1% of the cost.
