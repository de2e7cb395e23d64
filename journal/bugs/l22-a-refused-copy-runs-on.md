# L22: a copy that its peers refused ran on, and lost writes or answered short

Area: Joining, replacing and recovering

## How it showed

A second reader of [L7](l7-a-copy-of-a-cluster-takes-writes.md) started a cluster and a copy of it at the same moment. Two copies did not find their originals yet, and ran on. After a rolling restart the original had 2,080 of 2,200 points.

In a second case, two of three nodes had been moved with their folders, and the old machines were switched on again. Those two answered with 100 of 200 points, as complete.

## The cause

A copy looked for its original only once, as it started. The peers refused it, but it took that for silence. So it was believed at its original's next restart. Two old folders were a majority by themselves, and the one node that could have told them that their disks were old refused their calls.

## The fix

A peer that refuses a caller because its ID runs at the address in the catalog says so, and the caller stops. A peer that has only the other process's own word for its address refuses without that, or the original would stop for a copy that happened to call first.

## The tests

`TestACopyThatStartedBeforeItsOriginalStops` and `TestTheOldFoldersOfNodesThatHaveMovedFormNoMajority` in `test/cluster` were seen to fail without the fix. The first case was run three more times. Each time all copies stopped, and the original had every point.

## What it cost

An old folder that reaches none of the nodes that know better is not told. It is then an old disk like any other, and two of three are more than [the check](p3-old-disk-forks-the-log.md) can find.

## What failed first

The first idea was for the copy to keep asking its former address. That does nothing for the second case, and a node that had rightly moved would stop when its old machine returned.

## How it was attacked

Only by those tests and runs.

A second reader tried two things on real processes. A node that was restarted under another name for the same address was not taken for its own copy. But a peer that had missed a move stopped the node that had rightly moved, once the old machine was back. That is [L29](l29-a-peer-that-missed-a-move-stops-the-node.md), which has since been fixed.
