# D68: as an upgrade was finalized, an ID's milestones could end before its last list

Area: Storage, backups and imports

It came with the fix of [D61](d61-a-stale-leader-sets-the-pointer-back.md), and was never released.

## How it showed

An ID's first milestone says that each later list has milestones too. A leader that finds no later one relies on that: it keeps the ID, and does without `latest`. A second reader broke it in two ways, both in one process.

1. The leader that chose the ID has lost its place. The next one saves a later list at cluster version 7. The upgrade is finalized, and the first one's save, which was slow, begins the milestones with its own older list.
2. The ID has milestones. A leader that has yet to hear of version 8 fails once to read the first, and saves its list without any.

The partition was then recovered from an older replica, while the listing lagged and `latest` was unreadable or set back. Its leader took the later block for garbage. In the first story, the release before would have kept it.

## The cause

A leader that had chosen the ID took its list for the last, even if `latest` named a later one. But to have chosen an ID only shows that no other log has it, and the same log may have gone on under another leader. And any failure to read the first milestone counted as its absence.

## The fix

Milestones begin only with a list that `latest` is about to name, and only if the leader knew of version 8 before it read `latest`. A save fails, and is tried again, if the bucket does not say whether the first milestone is there.
So milestones can begin too early only in a save that also sets `latest` back over a list from before version 8, which is D61 as it still is for such lists.

## The tests

`TestAStaleLeaderDoesNotBeginMilestonesBehindALaterList` and `TestALeaderThatHasYetToHearOfTheClusterVersionDoesNotTakeAFailedReadForAnIDWithoutMilestones` in `internal/shard` fail without the fix. `TestMilestonesDoNotBeginBehindAListThatWasSavedWhileThePointerWasRead` fails if the cluster version is read after `latest`.

## What it cost

Before version 8, one more read of each save must get an answer.

## How it was attacked

A second reader took three real nodes with a folder for a bucket from the release of cluster version 7 to this one, back, forward again, and finalized the upgrade. There was no milestone before that last step. After each step, the restore of either release brought back every point from the bucket. A bucket that refuses what is missing did not stop a save in the [random histories](d66-sealing-again-after-a-recovery-deletes-the-next-block.md#how-it-was-attacked).
