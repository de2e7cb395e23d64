# Keeping a rule's selection

Date: 2027-01-08. Status: current, but the rule for a full budget [has been replaced](reads-by-kind.md).

## The problem

A rule selects the same series every 30 seconds. For a sum of rates at one instant, the index was 19% of a node's time, and copying each series' long labels to find its group was 31%. The aim was 0.9 ms for a Kubernetes-style rule of 450 series, from 3.7.
Listing one label's values for a large metric was the worst gap of [the wide benchmark](read-benchmark.md), for the same reasons.

## The design

The invariant: **what is kept follows from the index alone, and is checked against the index before each use.** It is the matching series of all the node's partitions, in the order of the disk, and a number for the few labels that the query needs of each.
Lifetimes, tombstones, the indexes on disk, the halves of pairs and all points are looked at afresh each time. So late points, backfill and deletions have nothing to invalidate.

The index only appends series and marks removed ones. A kept selection remembers both counts. If there are new series it searches only those, and if any match it merges them into a copy. A rebuilt index starts it anew.
`TestAKeptSelectionGivesWhatAPlainSearchDoes` compares it with a plain search through random writes, backfill, halves, deletions, evictions and restores.

A listing uses the same numbers. Once one series of a group has lived in the span, the others need no look.

## Choices

| Question | Chosen | Not chosen, by argument |
|---|---|---|
| What is kept? | 24 bytes for each series, and each group's labels | Each 30 seconds' first and last point. A prototype of that was 20 times quicker again, but takes 240 bytes for each series and rule, and every late point would have to find its rules |
| When? | From the second search that finds 16 series | From the first, which would have each query that is typed once pay for a sort and all its labels |
| And when the budget is full? | What is in use stays. The budget is a 64th of the node's memory, and a tenant may have half | Dropping what was used longest ago. Rules come in turn, so each would be dropped just before its next use |
| For which partitions? | All that the node has | Those asked for, which change as coordinators choose between replicas |

We first noted searches in a table indexed by their hash. Two rules that shared a place overwrote each other for ever, and neither was kept. The test of the budget showed that, and it is now a bounded map.

## Results

The runs alternated between `3650af9d` and `87b0685a`, on three cores of an AMD EPYC machine so busy that one program's runs differ by up to twice. Queries used two of the cores. The later commit also has a new head and coordinator.

| Processor ms | Before | After, keeping nothing | After |
|---|---|---|---|
| A node's part of a rule of 450 series, in `BenchmarkLiveNode` | 1.9, 1.4, 1.6 | 1.6, 1.4, 1.3 | 1.4, 1.0, 1.1 |
| A rule of 440 series, through the API | 4.6, 2.2, 5.1 | | 3.1, 3.1, 3.2 |
| One label's values for 117,000 series | 18, 19, 16 | | 0.58, 0.53, 0.50 |

The rule misses its aim. In a profile through the API, selecting was 2.5% of it, reading points 20%, and the coordinator and the API over half. For panels, keeping made no difference that we could measure.
