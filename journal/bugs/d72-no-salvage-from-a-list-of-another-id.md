# D72: a recovered partition salvages nothing from a list of another ID

Area: Storage, backups and imports

**This bug is fixed,** as the last section says. The others describe cluster version 8 and earlier.

## How it showed

A second reader found it in [random histories](d66-sealing-again-after-a-recovery-deletes-the-next-block.md#how-it-was-attacked). A partition merges some blocks, gives its list a new ID, as after an unreadable `latest`, and collects the saved lists of the old one. It is then recovered from a replica from before all that. That one's list names the merged blocks, and they stay missing.
Answers that need them are marked incomplete. Their points stay in the bucket, in blocks that the other ID's list names, and the recovered partition does not delete those. If all its blocks are missing, the leader takes the bucket for a wrong one, and seals nothing until they are given up. A leader that has yet to adopt its last list can then neither seal nor give them up, and keeps its points in its own files.
It also shows after two recoveries, if the first one's log has left its ID in doubt and then merged the blocks. While the listing still shows those, the second one's leader goes back to them under a new ID, and then seals nothing.
This was played in one process.

## The cause

A salvage reads from the last saved list under the ID of the list that lacks the blocks. No other is looked at.

## The tests

`TestALogThatHasGoneBackSalvagesFromAListOfAnotherID` and `TestALogThatHasGoneBackTwiceSealsThoughItWentBackToDeletedBlocks` in `internal/shard` are marked as expected to fail. `TestSealingGoesOnOnceBlocksThatAListOfAnotherIDHasReplacedAreGivenUp` shows the way out.

## What was tried

The commit "shard: salvage from a list that names this one's ID as a predecessor (D72)" had a leader that lacks a block read the last list of each other ID. It salvaged from one that names its own ID as a predecessor, at its version or a later one. The first marked test then passed, and the second did not, since that leader has taken a new ID already.

It gave wrong answers, and the next commit took it back. Once the old ID's lists and milestones are collected, nothing tells the recovered log that it has gone back. While the listing lags, it seals new series under that ID, and reaches versions that the lost log had too. The salvage then takes its list for one that both logs had, and its serial numbers for the same series in both.
In `TestPointsOfAListOfAnotherIDGoToNoSeriesThatHasTheirNumberNow`, a point of a lost series turned up in a new one, in an answer that called itself complete. That is worse than a marked answer. The test stays, for the next attempt.

## What was not built

A salvage that compares each series' labels in both logs, and does not trust its number. Or milestones of a predecessor that are kept for good, so that the recovered log knows at once where it parted from the lost one.

## How it was closed

A recovery goes on from [the head](../one-head-in-the-bucket.md), whatever its ID, and copies no point. An old disk that is simply started sets the head aside, marks its answers, and leaves out the blocks that were merged away. It seals on, and a restore brings their points back. A partition behaves as before until the upgrade to cluster version 9 is finalized, and it has made its first head.

The tests are `TestARecoveredLogHasEverySealedPointThoughTheHeadHasAnotherID` and `TestAnOldDiskKeepsItsOwnPointsAndSetsTheHeadAside`.
