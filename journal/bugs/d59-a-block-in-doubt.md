# D59: a block that the log may never have accepted is kept for good, or was deleted too soon

Area: Storage, backups and imports

**This bug is fixed,** as the last section says. The others describe cluster version 8 and earlier. It was left by the fix of [P63](p63-an-unreadable-pointer-stops-sealing.md).

## How it showed

A leader that cannot read its partition's object `latest` for one to eight minutes gives the list a new ID. The bucket may then have a block for the next version of the old ID. There are two ways in which that comes about.

- The log has gone back, and the lost replicas had accepted it. Before cluster version 7 it was deleted, if the listing showed it and lagged for the list that names it. A restore could have brought its points back.
- An earlier leader uploaded it, and lost its place before the log had accepted it. It stayed in the bucket for good, even when its points were deleted or expired, which breaks promise D7. No query reads it.

Both were played in one process, and neither has been seen on real nodes.

## The cause

While `latest` is unreadable, the leader sees the same in both cases: the block, and no list that names it. It kept the block only where the list could record that doubt, in a field that older releases cannot read.

## The fix

From cluster version 8 the leader asks the [milestones](d61-a-stale-leader-sets-the-pointer-back.md#the-fix), which tell the two cases apart. If there is a later one, the log has gone back, and the block stays. If the ID has milestones and the bucket says that there is no later one, no saved list names the block. The leader then keeps its ID, replaces `latest`, and collects the block like any other. Nor does its sealing wait.

Before cluster version 7, the leader that took the new ID remembers the doubt, and keeps the block.

## The tests

`TestALogThatHasGoneBackKeepsWhatCameLaterThoughThePointerCanNeverBeReadBeforeAnUpgradeIsFinalized` in `internal/shard` was marked, and now passes.
So does `TestAnUploadThatTheLogNeverAcceptedIsCollectedThoughThePointerCanNeverBeRead`, which [now allows for the list's own milestones](../changed-fault-tests.md#milestones). `TestANewLeaderMendsThePointerUnderItsOwnIDIfThereIsNoLaterMilestone` checks that nothing waits.

## What it cost

The block that was never accepted now stays before cluster version 7 too, for as long as that replica leads without a restart. The page of D61 has the cost of milestones.

## What failed first, and how it was attacked

The doubt was first written into the list at every cluster version, in a form that older releases could read. A second reader showed that the last release would then no longer collect deleted points. That is [D62](d62-a-doubt-that-an-older-release-misread.md), and the form is gone.
So before version 7 no other leader knows of the doubt. `TestTheNextLeaderKeepsWhatCameLaterThoughThePointerCouldNotBeReadBeforeAnUpgradeIsFinalized` is marked as expected to fail. Finalizing the upgrade ends that for later doubts.

## What is left without milestones, and how far it can be fixed

Two variants of `TestAnUploadThatTheLogNeverAcceptedIsCollectedThoughThePointerCanNeverBeRead` are marked as expected to fail. In one the ID's lists were saved before cluster version 8, and so have no milestones. In the other the bucket refuses a read of a missing object, as it would one of an object that is there and may not be read.
Take two histories, in which the log is at version 5, neither `latest` nor a later milestone can be read, and the listing shows a block for version 6 and no later list.

1. The block's builder lost its place, and there is no later list. Promise D7 demands that the block go once its points are deleted.
2. Lost replicas accepted it, went on, and saved some later list, which the listing still lacks. The block has the only copy of its points, and must stay.

Not every version is saved, so that list can have any number, and no reads by name rule it out. Nor does waiting, since no bucket promises a bound on its listing's lag. The log cannot say either, since it goes back with a restored disk as well as in a recovery.
A block that was left in doubt before version 8 also stays afterwards, since the old ID's lists had no milestones.

A second reader found a gap in this argument. The two histories look the same only by their names. A leader could read the block, and in the first history it has no point that this log lacks, so that nothing would be lost with it. That would settle the two marked tests, if it were done before the deletion is purged. It was not built: the two logs may give the same numbers to different series and tenants, and a mistake in the comparison would delete the only copy of some points.
The argument holds in full if the listing first shows the block after its points have been deleted and purged. The log then has neither the points nor the deletion, and a block of deleted points looks like one of points that it never had.

## How it was closed

With [the head](../one-head-in-the-bucket.md) there is no doubt. A block that the head has passed and does not name was never committed, and is collected. Nothing is sealed into a bucket that refuses what is missing. A partition behaves as before until the upgrade to cluster version 9 is finalized, and it has made its first head.

The tests are `TestAnUploadThatNoHeadEverNamedIsCollectedThoughTheHeadIsDamaged`, and the end of each history of `TestTheHeadKeepsEverySealedPointThroughAnyHistory`.
