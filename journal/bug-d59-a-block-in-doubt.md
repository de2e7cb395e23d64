# D59: a block that the log may never have accepted is kept for good, or deleted too soon

**This bug is open.** It was left by the fix of [P63](bug-p63-an-unreadable-pointer-stops-sealing.md).

## How it shows

A leader that cannot read its partition's object `latest` for a minute or two gives the list a new ID. The bucket may then have a block for the next version of the old ID. There are two ways in which that comes about.

- An earlier leader uploaded it, and lost its place before the log had accepted it. From cluster version 7 it stays in the bucket for good, even when its points are deleted or expire, which breaks promise D7. No query reads it.
- The log has gone back, and the lost replicas had accepted it. Before cluster version 7 it is deleted, if the listing shows it and lags for the list that names it. A restore could have brought its points back.

Both were played in one process, and neither has been seen on real nodes.

## The cause

While `latest` is unreadable, the leader sees the same in both cases: the block, and no list that names it. It keeps the block where the list can record that doubt, and older releases cannot read such a record.

## The tests

These are in `internal/shard`, and are marked as expected to fail.

- `TestAnUploadThatTheLogNeverAcceptedIsCollectedThoughThePointerCanNeverBeRead`.
- `TestALogThatHasGoneBackKeepsWhatCameLaterThoughThePointerCanNeverBeReadBeforeAnUpgradeIsFinalized`.

## What could be tried

Nothing has been built. The doubt could end when no list for the block has appeared after a day, say, but no bucket promises a bound on its listing's lag. It could also be left out for a partition that has never been recovered, but a log goes back with a restored disk too.
