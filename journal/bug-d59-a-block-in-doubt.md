# D59: a block that the log may never have accepted is kept for good, or was deleted too soon

**Part of this bug is open.** It was left by the fix of [P63](bug-p63-an-unreadable-pointer-stops-sealing.md). The block is no longer deleted too soon, but it can still be kept for good.

## How it showed

A leader that cannot read its partition's object `latest` for a minute or two gives the list a new ID. The bucket may then have a block for the next version of the old ID. There are two ways in which that comes about.

- The log has gone back, and the lost replicas had accepted it. Before cluster version 7 it was deleted, if the listing showed it and lagged for the list that names it. A restore could have brought its points back.
- An earlier leader uploaded it, and lost its place before the log had accepted it. It stays in the bucket for good, even when its points are deleted or expire, which breaks promise D7. No query reads it.

Both were played in one process, and neither has been seen on real nodes.

## The cause

While `latest` is unreadable, the leader sees the same in both cases: the block, and no list that names it. It kept the block only where the list could record that doubt, in a field that older releases cannot read.

## The fix

The doubt is now written in a form that every release with predecessors reads, so it needs no cluster version, and the field is gone. The predecessor's version is written one too low. A release that knows of no doubt deletes up to the version after that one, which is just what this log has accepted. A second entry, with the ID 0, tells this release that it is a doubt.

## The tests

`TestALogThatHasGoneBackKeepsWhatCameLaterThoughThePointerCanNeverBeReadBeforeAnUpgradeIsFinalized` in `internal/shard` was marked, and now passes.
`TestAReleaseThatKnowsOfNoDoubtKeepsTheNextVersionsBlockAndTheDoubt` in `block` reads such a list as an older release does, and writes it again. No older program was run.

## What it cost

The block that was never accepted now stays before cluster version 7 too. A leader of an older release takes the old ID's last saved list for another log's, and so deletes nothing of any predecessor. That waits for a leader of this release.

## What is left, and why it cannot be fixed

`TestAnUploadThatTheLogNeverAcceptedIsCollectedThoughThePointerCanNeverBeRead` is marked as expected to fail. Take two histories, in which the log is at version 5, `latest` cannot be read, and the listing shows a block for version 6 and no later list.

1. The block's builder lost its place, and there is no later list. Promise D7 demands that the block go once its points are deleted.
2. Lost replicas accepted it, went on, and saved some later list, which the listing still lacks. The block has the only copy of its points, and must stay.

Not every version is saved, so that list can have any number, and no reads by name rule it out. Nor does waiting, since no bucket promises a bound on its listing's lag. The log cannot say either, since it goes back with a restored disk as well as in a recovery.
This holds for what leaders write today. It would take new evidence to overturn it, such as a record for each accepted block that is kept for as long as the block is.
