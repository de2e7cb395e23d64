# D1: a failed sync, a restart and a reboot left a hole in the log

Area: Storage, backups and imports

## How it showed

On ext4 over a thinly provisioned device that refused writes for a moment, a node ended at the failed sync, as it should. It was started again and acknowledged more writes. After the next reboot its log had "no good data from byte N on, yet is followed by" another segment. A single node never started again, and a cluster in which this hit two nodes of three never gave a complete answer again.

## The cause

Linux marks the pages of a failed sync as clean. The second start read the batch from the cache, found it good, and synced the file, which wrote nothing. A download of a snapshot had the same flaw: its next attempt kept a file whose sync had failed with `ENOSPC`.

## The fix

`wal.Open` writes the last good batch again in place and syncs it, with the new `vfs.FS.Rewrite`. It writes the bytes that passed the checksums, since the cache may drop them before a second read. No earlier batch can be affected, because nothing is written after a failed sync. A download removes a file whose sync has failed.

Cutting the batch off would not do: a start cannot tell it from one that was synced and acknowledged. Dropping the cache before reading is only advice to the kernel.

## The tests

The simulated disk has `FailNextSync`, which behaves as Linux does. `TestAFailedSyncARestartAndAPowerCutLeaveNoHole`, `TestWritesAfterAFailedSyncAndARestartSurviveAPowerCut` and `TestADownloadDoesNotKeepAFileWhoseSyncFailed` use it, and all failed without the fix. The log's simulation had missed the bug because it cut the power with every failed sync. `TestSimulationWithBytesLeftInTheCache` runs beside it and does not, and fails without the fix.

The first case, with real processes on ext4 over loop devices, was run again and passed in all four forms: one node with a power cut and with a clean stop, two of three, and three of three. It needs root and mounts, and is not in the repository.

## What it cost

One more write and sync at each start. No format changed.

## What failed first

Nothing. A first sketch copied every batch while it read the log; the scanner now swaps two buffers.

## How it was attacked

The test fails the sync of a batch within a segment, and of one that opens a segment. We read the other places that sync a file: a snapshot's files and blocks are written under new names at each attempt. A failed sync of a folder was not tried.

A second reader ran the first case again on ext4 over loop devices, and it passed in all four forms, as did the Go test of the download. The swap of buffers in the scanner was read, and nothing else was tried.
