# T409: with fewer than three replicas, a removal that left under three nodes never ended

Area: Storage, backups and imports

## How it showed

An outside test of 1a1dfa2e found it. Shown: 2 of 2 runs of the script on real processes; the control, with a fourth node, passed 1 of 1. `drain` hung in the same way for three minutes, once with each number of replicas.

1. Three nodes have `--replicas 2`.
2. Run `tidemark node remove` on one.

Expected: it is removed, as in three seconds in the control, or the command is refused.

Got: the command prints `it holds 0 replicas`, and waits. The node stays `leaving`, and `tidemark status` exits 0. Going from two nodes to one with `--replicas 1` is alike.

No point is lost. But the node still votes in the catalog, which its count of replicas leaves out. Whoever believes the 0 and turns off one of two nodes would lose the catalog's majority.

## The cause

By reading. `setState` in internal/api/adminapi/cluster.go demands only as many nodes as a partition has replicas. `catalogReplicas` in internal/cluster/balancer/policy.go never wants fewer than three. So `repair` in internal/cluster/placement/placement.go finds no other node for the catalog's replica, and leaves it there.

## The fix

*A step that is accepted can end.* The catalog shrinks to the storage nodes that are neither leaving nor draining, while all of those answer. It grows again when a node joins or resumes.

To refuse the step would also refuse the removal of a dead node, which is how its partitions heal at once. The cost is that a catalog on two nodes needs both, as their partitions do.

## The test

`TestARemovalThatLeavesTwoNodesEndsOrIsRefused` in `test/cluster`.
