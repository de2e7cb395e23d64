# L60: with one replica, a machine that is rolled back whole serves while the others are down

Area: Joining, replacing and recovering

## How it showed

[The list of exceptions](../exceptions-for-the-rest.md) had it as X20. In a cluster with `--replicas 1`, a node's machine was rolled back with its progress file while all other members were down. It answered with 100 of 200 points, as complete.

The first tests with one replica also showed [L63](l63-an-only-replica-ignores-the-signs.md) and [L64](l64-nobody-knows-an-only-replica.md).

## The cause

The node started from the same bytes as after a restart at the moment of the snapshot, and the nodes that knew better were down. It took having no evidence for being the newest.

It was twice judged to have no fix, since a node that has merely restarted must serve. An outside review of f5a61808 pointed out that a fault may cost time.

## The fix

An only replica serves at once only if its machine's memory proves that its disk is the newest. Otherwise it waits for one node that heard it about as far as any did. [The design](../witnesses-of-a-disk.md) has the options and the cost.

## The tests

`TestAnOnlyReplicaWhoseMachineWasRolledBackGivesNoShortAnswer` in `test/cluster` requires the wait, so it fails every time without the fix. `TestAnOnlyReplicaNeedsOneOtherNodeAfterAPowerCut` and the unchanged `TestExistingTenantsDoWithoutTheCatalog` have the other side. [One test changed](../changed-tests/old-disks-and-small-nodes.md).
