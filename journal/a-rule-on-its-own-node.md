# What does a rule cost once its tenant has one partition?

Date: 2027-01-10. Status: current.

**Problem.** A rule of `--rule-mix real` [cost about 0.9 ms](rules-that-keep-their-windows.md), against an aim of 0.35. And `make check-cost` had said that plain thresholds cost 1.58 times what they did on 9bd76629.
**The aim is still missed, at 0.50 ms by a method that leaves some out. The 1.58 does not appear when all nodes are counted.**

All figures are from profiles of every node over 30 s, with the builds side by side on a busy machine, one run each. They add up the stacks of the ruler, the rules and the queries.
So they lack what rules cost the collector, Go's scheduler, the sockets and the log, which the earlier 0.87 partly had.

## The 1.58

`check-cost` divides all cores as the first node's profile is divided. Rules are about 40 samples of that profile, and a node's share of the groups varies too. With its load at a third of the series:

| Processor ms in the stage "Rules" | Each of six nodes | All |
|---|---|---|
| 9bd76629 | 610, 390, 380, 370, 390, 400 | 2,540 |
| c8a3432e | 380, 460, 410, 400, 340, 360 | 2,350 |
| With one partition for each tenant | 360, 270, 480, 410, 340, 330 | 2,190 |

Two nodes of one build differ by up to 1.8 times. We expected to find a new feature's cost, and found none. The profile that gave the 1.58 was not kept, so noise is an inference.

## The real mix

12,000 rules over 300,000 series on six nodes, with an hour of history and no dashboards:

| ms for each evaluation | The ruler, with merging | Scans | All | Scans' time on another node |
|---|---|---|---|---|
| c8a3432e | 0.20 | 0.43 | 0.63 | 37% |
| One partition for each tenant | 0.18 | 0.36 | 0.54 | None |
| And the changes below, with other work on selections and aggregation | 0.17 | 0.33 | **0.50** | None |

A group's owner is its tenant's partition, and a scan prefers its own node, so nothing had to be built to make the scan local. The probe still asks the other two replicas. It is about 3% of the cost, and is shared by the groups that start together.
Leaving it out would let a deposed leader record from old points, so it stays.

Three small things went, and none was measured by itself. In a profile before them, growing stacks was 4% of the rules' cost. The watchdog's search of each group's text for `smoothed` was 1%, and a string that the notices made for every rule under 1%.

## Rules fled from a busy node

On a crowded machine 30% of the scans' time was spent on other nodes after all. A rule's call was hedged after 250 ms, which a busy node makes it wait for a core. One lost hedge then sent all of that node's groups to replicas that had none of their windows.
A rule's call to a node that answers probes is now late only after 2 s, and a node that loses then is left for 10 s, and not 3. A disk that hangs still costs a rule only those 2 s.

Four nodes shared one core with some busy loops:

| Before, and after | Hedges | Scans' time on another node | Evaluations in 30 s, of 16,000 due |
|---|---|---|---|
| One loop | 29, 6 | 7%, 3% | 16,043, 16,161 |
| Four loops | 949, 153 | 51%, 39% | 17,416, 15,609 |
| Four loops, and the cores swapped | 534, 172 | 42%, 47% | 1,332, 1,883 |

So there are far fewer hedges, but **no saving of processor time is shown.** In an overload rules still move, since a node's weight falls or its replica is behind.

## A wrong answer that was not one

Three short runs reported wrong recorded values. We suspected the kept windows, and computed three of the values from the fleet: each was exactly that of an earlier window.
A run under two minutes audits a rule's newest window. While a tenant is held, a recording rule writes its complete series early, and the audit saw the others' earlier points through the lookback.
In a longer run we polled the recorded series as they were written. 28 points came after their siblings', by up to 33 s or so, and none stayed missing. That run's audits, of older windows, were all right. The audit itself has yet to be mended.

## What is left

| Of 0.43 ms, with half an hour of history | ms | What is in the way |
|---|---|---|
| Going through series | 0.18 | A head is copied and decoded from its start for two new points, which is a third of this. The rest is outlines, kernels and groups |
| Selecting series, and the rest of the scans | 0.09 | Tasks are encoded, decoded and matched anew each time, also for the node itself |
| Merging and joining | 0.04 | One node's result is merged as if there were several |
| The ruler, its state and its watchers | 0.11 | Nothing in it is over a fifth. It is mostly allocation and cold memory |

No single cause is over a sixth. The next real step is a group whose compiled scans and heads' positions stay on the node between windows.
