# L66: a backup asked no holder of a moving partition whose nodes had missed one status poll

Area: Joining, replacing and recovering

## How it showed

It was found by reading who uses the list that [L50](l50-a-slow-poll-lists-the-goal.md) leaves empty. A backup reads `/admin/partitions` once. For a partition without replicas it asked only the node that it was given, which passes nothing on. Unless that node held the partition, the backup would try for five minutes and fail. No release had this.

An operator was no better off. If a partition's only replica was down while it moved, the answer named the node that it was going to, and not the one to bring back. That was so before L50 too.

## The cause

During a move, `replicas` says who is known to vote, and the backup took it for all that may hold the partition. The nodes that a partition was leaving were not listed anywhere.

## The fix

A moving partition has `moving_from` beside `moving_to`, and the UI shows those nodes too. A backup asks the listed replicas first, and then the nodes of both lists. Whichever it asks must pass a read barrier, as before.

## The tests

`TestAMovingPartitionIsCopiedFromANodeThatItLeavesOrGoesTo` in `internal/backup` and `TestASilentPartitionNamesTheNodeThatItIsLeaving` in `internal/api/adminapi` failed before the fix, and pass. The case was not run on real processes, and the UI's change was only type-checked.

## What it cost

The answer has one more field during a move.

## What failed first

Nothing.

## How it was attacked

A second reader undid the fix and saw both tests fail. They read how the catalog keeps the nodes that a partition leaves when a move is redirected, and how a backup takes its turns if a node is down, is forgotten or holds nothing. They found nothing, and ran no real processes either.
