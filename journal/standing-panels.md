# How is a large panel refreshed cheaply through any node?

Date: 2027-01-10. Status: current.

**Problem.** [The results cache](dashboards-under-load.md#the-results-cache) is the coordinator's, and a load balancer gives each refresh to another node. With 24 nodes and a refresh every 30 s, the first refresh at each is cold, and later ones find an entry that is 12 minutes old on average.
At full size scans were 18% of all cores, and the largest tenant's panels [set the tail](where-the-time-goes-again.md).

**The design.** Any coordinator asks one of the same three replicas. So each replica keeps its own groups of a large aggregation, step by step, and reads only the steps that are new or may have changed. Sums are exact, so the bits do not depend on what was kept.

**The invariant.** A kept step is used only if the replica, once it has applied the request's read index, says that no point up to the step's time has changed since just before that step was read.
It asks its own `ChangesSince` before it reads, so unlike the coordinator it need not guess, and then read again.

`TestStandingScansGiveTheBitsOfAFullRead` compares with a full read through late points, deletions, snapshots, and replicas that lag, die or are opened again. Its answers and warnings were the same for 40 seeds. Reads need no leader, so a change of leader is only a change of replica.
Two of four faults that we put in survived it, and got tests of their own: a metric that only old steps have, and pairs.

## Choices

| Question | Chosen | Not chosen, by argument |
|---|---|---|
| When is a step added? | When a viewer asks | As the watermark passes it, which was the first design. That costs a tenth of a core for each million series whether or not anyone looks, and the steps after the watermark need a pass over every series anyway |
| Who keeps it? | The replica, for each partition | A home coordinator for each panel. That is one more hop for every refresh, and a hot node for the largest tenant |
| For a call's partitions together? | No, each apart | Together. A cheap scan is given to fewer nodes, so keeping it would change the calls, and lose it |
| Which scans? | Those of 20,000 points in a partition, and eight for each value | All. A panel by pod has about as many values as points |

They have a 64th of the memory, apart from the coordinator's 64th, so that neither crowds the other out.

## What it gains

`BenchmarkRefresh` has 24 nodes in one process, and gives an hour's sum of 2,000 rates to any of them, every 30 s for half an hour. These are three alternating runs on two cores of a busy machine.

| For each refresh | Coordinators keep answers | Replicas keep steps too |
|---|---|---|
| Points read | 263,000 | 83,000 to 85,000 |
| The replicas' time on cores, ms | 9.2, 9.3, 10.6 | 6.6, 6.8, 6.1 |
| The whole query, ms | 8.4, 8.7, 10.0 | 7.5, 6.9, 6.9 |

**So it reads a third of the points, and saves only a third of the time.** Most of what is left is the cost of visiting a series at all. In `BenchmarkLiveNode` an hour takes 6.0 µs a series, and its newest seven steps 1.9. It has not been measured at full size.

## What failed

**Pairs, at first.** A tenant on one partition has all of a pair's witnesses there, so its pairs can stand too. Their oracle failed on its first seed, because a later point changed an earlier step.
That was [W500](bugs/w500-a-slow-series-of-the-second-half.md), which the coordinator's cache had as well. Pairs of wider tenants do not stand, since a late witness in another partition would go unnoticed.

## What is left

- **The newest steps.** An answer has every acknowledged point, so a refresh still visits every series. See [the table](reads-by-kind.md#a-million-series).
- **Viewers do not share that pass.** A pass is good for a viewer only if it began after that viewer's read index was applied, so only those who queue could share one.
- **Three replicas are cold once each,** and a replica that takes over for a dead one is cold unless it has had its turns.
- **Joins, `topk`, and panels whose start is no multiple of their step** rely on the coordinator's cache alone.
