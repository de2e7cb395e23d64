# L97: a first node does not rejoin by itself from a copy of its running disk from before there were marks

Area: Joining, replacing and recovering

## How it was closed

[Only an operator founds a cluster](../founding.md), and the marks of [L12](l12-a-node-that-began-alone.md) are gone. A disk from before the growth always moves to `kept/`, and the node always rejoins.
The rest of this page describes the mechanism that this replaced.

## How it showed

A second reader copied the disk of a single node while it ran an earlier build, upgraded it, let it grow to three, and put the copy back. It logged that it had stopped serving, where the earlier build rejoins by itself.

## The cause

Such a disk has no `node/state-mark`, so nothing says that the process which wrote it could see its folder for state.

## What failed first

ac976856 judged a disk without that file as before, by the peers file alone. The node then rejoined. But a process of an earlier build that was restored with its memory, and never saw its peers file, had its writes discarded.

No rule can do both. Such a process leaves a disk with a note that its cluster knows, no mark, and a log that ends where no run did. A copy of the real node's running disk has just those, and the cluster does not remember each write that it could compare them with.
Promise O5 says that the node keeps any write that it took, and promise G18 that it catches up from an old disk with no operator. A lost write is worse, so the disk is kept.

## The tests

`TestARestoredProcessOfABuildThatLeftNoMarkKeepsItsWrites` in `test/cluster` fails with the rule of ac976856. It takes the mark from the disk, and restores no real memory. `TestAFirstNodeRejoinsFromARunningCopyOfABuildThatLeftNoMark` demands the rejoining, and is [marked as expected to fail](../changed-fault-tests.md#a-disk-without-a-mark).

## What it cost

The operator must move such a copy away, as the node's log says. That concerns only copies from a build that had cluster version 6 or later and no marks, and no release is one. A node waits in the same way if its folder for state was replaced between the copy and the growth, or the growth [did not take over its mark](l100-a-mark-that-was-left-behind.md#what-it-cost). A copy of a stopped node's disk is still judged by the end of its log.

## How it was attacked

A second reader showed the loss on real processes, with the test above, and took the rule back. Another agrees with that and with the argument, but found that this page had overlooked promise G18. So the bug counts as open, and has its test back.
