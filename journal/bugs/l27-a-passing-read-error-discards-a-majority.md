# L27: a read error that passed made two nodes put their intact disks aside

Area: Joining, replacing and recovering

## How it shows

One of three nodes is behind. The other two get EIO from their logs at one start, as when storage that they share is out for a moment. Each rejoins under a new ID, and the cluster stays down after the fault has passed. The points that the third node lacks are then only under `discarded/`, where `recover` does not look. In the same case 18c2b0d exited, and came back with all 200 points.

## The cause

Since [L14](l14-an-unreadable-sector-stops-a-node.md) EIO counts as damage. A node with a damaged disk gave up its identity at once, without evidence that the others could refill it, and never read that disk again.

## The fix

After EIO, or a read of the identity or the catalog that returns nothing, the node stops and then asks its peers. It puts its disk aside only if each of its groups has a running majority without it, and none is changing its voters. Otherwise it says why and reads the disk again. At first it exited to do so, which was [L32](l32-an-unreadable-disk-stops-a-node-that-starts-first.md). Since each node stops before it asks, two cannot count on each other.

Undoing L14's fix would have left a node with one bad sector down for good. A wrong checksum is handled as before, because that does not pass.

## The tests

`TestReadsThatFailForAMomentOnTwoNodesLeaveTheClusterWhole` in `test/cluster` was seen to fail without the fix. It makes the identity read as empty for one start, which takes the same path as EIO and needs no strace. `TestANodeWhoseReadsKeepFailingIsRefilledByARunningMajority` guards L14's case.

The first case was run again by hand, with EIO from strace, once on the log and once on the catalog. Both nodes exited, and the cluster came back with every point.

## What it cost

A node that cannot read its disk takes a second longer to rejoin, and waits if too few peers run. If its disk fails for good while it is itself being filled, it may keep waiting until the operator empties its folder.

## What failed first

The first draft counted the voters in the catalog. While a group moves those are only its goal, so an empty newcomer would have counted.

## How it was attacked

A second reader ran it on five real nodes, with an empty catalog, an empty identity, and a flipped bit in the identity across a restart of the whole cluster. The node was refilled each time, and the fault mix with bit rot (seed 5) passed. A node with an empty identity that started before its peers exited, which is [L32](l32-an-unreadable-disk-stops-a-node-that-starts-first.md).
