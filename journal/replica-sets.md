# Replicas in a few sets of nodes

Date: 2027-01-08. Status: current.

**Problem.** Placement broke ties by a hash, so that each node shared groups with as many others as it could. But a round of the log costs four messages for each pair of leader and follower,
and a sync on each follower, whatever the number of groups. With 48 nodes, a leader's 11 groups had 17 different followers, so almost nothing was shared.

| Choice | Verdict |
|---|---|
| Sets stored in the catalog | Not built. It needs a new format, and rules for sizes that three does not divide, for uneven zones and for growth. |
| **Among equally loaded nodes, prefer the one that shares most groups with the other replicas** | Kept. Sets form by themselves, and the planner's other aims come first. |

These are the followers of a mean node, by the planner alone, in one zone with 512 partitions:

| Nodes | New | With log-normal loads | After a node is replaced | Grown from three at once |
|---|---|---|---|---|
| 6 | 5.0 to **2.0** | 5.0 to **2.0** | 5.0 to 5.0 | 3.7 to 3.7 |
| 20 | 18.0 to **6.3** | 17.6 to **6.5** | 18.3 to **7.0** | 12.6 to **7.9** |
| 48 | 17.6 to **2.0** | 17.2 to **5.2** | 17.4 to **3.5** | 9.8 to **6.9** |

Evening out the log-normal loads on 48 nodes took 129 moves, where it took 96. An existing cluster is not rearranged, since no move is made for affinity alone.

Three ways to choose a move lost. Each was one line, and has no commit.

| The next move is the one with | Outcome |
|---|---|
| The most affinity gained less that lost, from the heaviest node | A cluster grown to 48 had 14.4 followers a node, which is worse than at random. |
| The most affinity, from any node that can spare it | 6.2, but a seventh node cost 346 copies where 207 are needed. |
| The same, from nodes of about the greatest load | 7.0, and it too made needless copies. |

**What it costs.** A dead node's leaders and reads go to two nodes and not to all, and its replicas are rebuilt from two sources. With three zones of two nodes and a zone lost, nothing changes.
Two nodes of 48 that fail together used to stop a partition or two about three times in four. In a new cluster they now stop none 96 times in 100, and otherwise 32.

**What it gains.** These are alternate runs of one build with and without affinity, on four cores of a busy machine, which the benchmark shared.

| | Cores, without | With | Write p99 in ms, without | With |
|---|---|---|---|---|
| 48 nodes, 30,000 points a second | 3.38, 3.57, 3.46 | 3.01, 3.06, 2.96 | 278, 342, 331 | 199, 183, 143 |
| 6 nodes, 120,000 points a second, `--prompt-writes` | 2.07, 1.95, 2.46 | 2.21, 1.85, 1.85 | 44, 39, 68 | 47, 38, 37 |

We had expected much more with six nodes, where it is within the noise. Six nodes carry the first row's load on 1.05 cores, so 48 do 35% as much for each core. At so light a load that is mostly the cost of idling.
Whether they reach 90% at a full load was not measured, and needs more cores.
