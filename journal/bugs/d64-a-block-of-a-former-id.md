# D64: a log that had gone back deleted a block which only a list of another ID named

Area: Storage, backups and imports

The fix takes effect at cluster version 8.

## How it showed

We found it by reading, while fixing [D61](d61-a-stale-leader-sets-the-pointer-back.md). A partition seals one more block, gives its list a new ID, as after an unreadable `latest`, and collects the saved lists of the old ID. It is then recovered from a replica that is one version behind. That one's leader kept the old ID, and took the later block for garbage, though a restore could have brought its points back.
No listing has to lag for that. It was played in one process, and has not been seen on real nodes.

## The cause

The bucket had no later list under the old ID any more. A block for the next version is no sign of one, since any leader may have uploaded it in vain.

## The fix

A list keeps the milestones of each predecessor for as long as it has any of that one's blocks. A later milestone makes a leader take a new ID, whether or not its list is still there.

## The tests

`TestALogThatHasGoneBackKeepsABlockThatOnlyAListOfAnotherIDNames` in `internal/shard` fails without the predecessors' milestones.

## What it cost

Some 25 empty objects for each such predecessor, which each new leader writes once more.

## How it was attacked

A second reader saw the test fail without the predecessors' milestones, and checked by reading that they never make a list's own log seem overtaken. The story was not played on real nodes.
