# T409: with fewer than three replicas, a removal that leaves under three nodes is accepted and never ends

Area: Storage, backups and imports

**This bug is open.**

## Known issue

With fewer than three replicas, a removal that leaves under three nodes is accepted and never ends. It takes an operator's ordinary step, with `--replicas` 1 or 2.

## How it showed

An outside test of 1a1dfa2e found it. Shown: 2 of 2 runs of the script on real processes; the control, with a fourth node, passed 1 of 1. `drain` hung in the same way for three minutes, once with each number of replicas.

1. Three nodes have `--replicas 2`.
2. Run `tidemark node remove` on one.

Expected: it is removed, as in three seconds in the control, or the command is refused.

Got: the command prints `it holds 0 replicas`, and waits. The node stays `leaving`, and `tidemark status` exits 0. Going from two nodes to one with `--replicas 1` is alike.

No point is lost. But the node still votes in the catalog, which its count of replicas leaves out. Whoever believes the 0 and turns off one of two nodes would lose the catalog's majority.

## The cause, as the tester gave it

By reading. `setState` in internal/api/adminapi/cluster.go demands only as many nodes as a partition has replicas. `catalogReplicas` in internal/cluster/balancer/policy.go never wants fewer than three. So `repair` in internal/cluster/placement/placement.go finds no other node for the catalog's replica, and leaves it there.

## The same mistake elsewhere, and a fix that would end its whole kind

Let the catalog shrink to the nodes that the operator keeps, or refuse the step. Have `status` name any move that has nowhere to go.

## What has been tried

No fix has been tried yet.

## The test

`TestARemovalThatLeavesTwoNodesEndsOrIsRefused` in `test/cluster` shows it.
