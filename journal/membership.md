# Who is a node, and where replicas go

Date: 2027-01-01. Status: current, but founding by the nodes themselves has been replaced by [`tidemark init`](founding.md), and spreading replicas over all nodes by [a few sets of nodes](replica-sets.md).

## Identity belongs to the disk

**Problem.** Raft assumes that a node remembers its votes and its log. A prototype showed what happens otherwise: a wiped node that kept its ID voted, and a committed entry vanished.

A node's ID is a random number made with its data folder. An empty disk is therefore a new node. If it appears at an old node's address, the catalog retires the old one and gives the new one
its places, as a learner first.

An old copy of a disk has the old ID, and is caught because [peers remember how far each node's log had got](forgetful-disks.md). There were two ways to go on from there: teach every group to refill a replica that must not vote for now, or
give up the identity and take the path of an empty disk. We took the second. It copies more, but empty, old and damaged disks now share one path, which every test of any of them exercises. The old logs are put
aside, not deleted, until the cluster is whole, in case they turn out to be the last copy.

## Founding

Letting the first address in `--join` found the cluster is simplest, and fails when each node lists only the others. So the nodes converge on the lowest address that anyone has heard of, and that one founds the cluster
after collecting a pledge from each. Without pledges, five nodes started with `--expect 3` could found two clusters.

The first version passed the lowest known address only from the answering node to the caller. A test in which seven nodes each know one other never formed in 7 seeds of 20: news could not travel against the
direction of `--join`. It now travels both ways.

## Moving replicas

The catalog holds only where each group's replicas should be. The group's own leader takes it there, step by step. The *steward*, a loop that runs on the catalog's leader, compares that with a survey of the nodes and decides the next moves.
The alternative, a controller that drives each step of each move, has to survive its own failover in the middle of one; this one keeps no state worth losing.

Two races were found by reading, before any test:

- A node that restarted from an older copy of the catalog would drop a replica that it had since been given, and forget its votes under the same ID. So a placement is saved to disk before the node acts on it.
- A group can be exactly where it should be only because its leader has not yet heard of the last two changes. So a move ends only under a leader that reports having seen it.

Placement is greedy: zones, then machines, then load, then leaders. Half of a partition's load is a constant, and the other half follows its series with a memory of 30 minutes, so that a burst moves nothing. A move must leave
two nodes clearly closer than they were, which is what stops plans from undoing each other. In the planner's tests, adding a seventh node to six copies replicas to that node and to no other.

Copysets, which confine replicas to a few fixed sets of nodes, were considered. On six nodes, two fixed triples would let any query reach just two nodes, and two random failures would be harmless 60% of the time. But then they would take half of all partitions instead of a fifth, and one
node's loss would fall on two neighbours instead of five. Latency while a node fails is the figure that matters most here, so replicas are spread. This was not measured.

## When every address changes

Found by trying the cluster from outside: three nodes, stopped and started again with their disks at new peer addresses, never found each other, although `--join` named the new ones. A node
announces a new address through the catalog, and the catalog had no majority until the addresses were known. A node now greets each seed when it starts, and a member's own word for
its address stands in for the catalog's until that changes.

## When a node is ready

A node with a new disk said that it was ready half a second after its start, while it was still a learner. A rolling restart that went by that killed a second node, and every partition stopped.
It is now ready once it votes in its old self's place.
