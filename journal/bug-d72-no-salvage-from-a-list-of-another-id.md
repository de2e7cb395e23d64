# D72: a recovered partition salvages nothing from a list of another ID

**This bug is open.**

## How it showed

A second reader found it in [random histories](bug-d66-sealing-again-after-a-recovery-deletes-the-next-block.md#how-it-was-attacked). A partition merges some blocks, gives its list a new ID, as after an unreadable `latest`, and collects the saved lists of the old one. It is then recovered from a replica from before all that. That one's list names the merged blocks, and they stay missing.
Answers that need them are marked incomplete. Their points stay in the bucket, in blocks that the other ID's list names, and the recovered partition does not delete those. If all its blocks are missing, the leader takes the bucket for a wrong one, and seals nothing until they are given up. A leader that has yet to adopt its last list can then neither seal nor give them up, and keeps its points in its own files.
This was played in one process.

## The cause

A salvage reads from the last saved list under the ID of the list that lacks the blocks. No other is looked at.

## The tests

`TestALogThatHasGoneBackSalvagesFromAListOfAnotherID` in `internal/shard` is marked as expected to fail. `TestSealingGoesOnOnceBlocksThatAListOfAnotherIDHasReplacedAreGivenUp` shows the way out.

## What was not built

The leader could read the last list of each other ID, and salvage from one that names its own ID as a predecessor, at its version or a later one. But if the replica's list was the last under that ID, no name in the bucket shows that the log has gone back, so the leader needs a new reason to look. There was no time left to have such a change attacked.
