# D59: a block that the log may never have accepted is kept for good, or was deleted too soon

**Part of this bug is open.** It was left by the fix of [P63](bug-p63-an-unreadable-pointer-stops-sealing.md). The block can still be kept for good. Before cluster version 7 it can also still be deleted too soon, but only after a restart or a change of leader.

## How it showed

A leader that cannot read its partition's object `latest` for one to eight minutes gives the list a new ID. The bucket may then have a block for the next version of the old ID. There are two ways in which that comes about.

- The log has gone back, and the lost replicas had accepted it. Before cluster version 7 it was deleted, if the listing showed it and lagged for the list that names it. A restore could have brought its points back.
- An earlier leader uploaded it, and lost its place before the log had accepted it. It stays in the bucket for good, even when its points are deleted or expire, which breaks promise D7. No query reads it.

Both were played in one process, and neither has been seen on real nodes.

## The cause

While `latest` is unreadable, the leader sees the same in both cases: the block, and no list that names it. It kept the block only where the list could record that doubt, in a field that older releases cannot read.

## The fix

Before cluster version 7, the leader that took the new ID remembers the doubt, and keeps the block.

## The tests

`TestALogThatHasGoneBackKeepsWhatCameLaterThoughThePointerCanNeverBeReadBeforeAnUpgradeIsFinalized` in `internal/shard` was marked, and now passes.

## What it cost

The block that was never accepted now stays before cluster version 7 too, for as long as that replica leads without a restart.

## What failed first, and how it was attacked

The doubt was first written into the list at every cluster version, in a form that older releases could read. A second reader showed that the last release would then no longer collect deleted points. That is [D62](bug-d62-a-doubt-that-an-older-release-misread.md), and the form is gone.
So before version 7 no other leader knows of the doubt. `TestTheNextLeaderKeepsWhatCameLaterThoughThePointerCouldNotBeReadBeforeAnUpgradeIsFinalized` is marked as expected to fail. Finalizing the upgrade ends that for later doubts.

## What is left at every version, and why it cannot be fixed

`TestAnUploadThatTheLogNeverAcceptedIsCollectedThoughThePointerCanNeverBeRead` is marked as expected to fail. Take two histories, in which the log is at version 5, `latest` cannot be read, and the listing shows a block for version 6 and no later list.

1. The block's builder lost its place, and there is no later list. Promise D7 demands that the block go once its points are deleted.
2. Lost replicas accepted it, went on, and saved some later list, which the listing still lacks. The block has the only copy of its points, and must stay.

Not every version is saved, so that list can have any number, and no reads by name rule it out. Nor does waiting, since no bucket promises a bound on its listing's lag. The log cannot say either, since it goes back with a restored disk as well as in a recovery.
This holds for what leaders write today. It would take new evidence to overturn it, such as a record for each accepted block that is kept for as long as the block is.
