# D20: a PUT that was delayed across a recovery hid what was saved after it

Area: Storage, backups and imports

## How it showed

This was left by the fix of [D12](d12-late-put-with-a-clock-ahead.md). The store held back a save while the cluster was recovered and saved again. It then carried that request out. Until the next save, a restore from the bucket took the catalog or the documents from before the recovery.

## The cause

The recovered log had gone back, so the late request could have the higher number. The new leader could not see it in the listing.

## The fix

A save's name is now three numbers: an era, the life of the log, and the position in it. A recovery changes the life. A save begins a new era if the highest one in the bucket is of another life or a later position. The life alone would not do, since a cluster that starts from old disks may have an earlier one than the bucket. The era alone would not either, since the late request may itself have begun one.

The bucket is now listed before the leader confirms its position. It was listed afterwards, so a leader that was paused in between found its successor's save, took its own log to have gone back, and put the older content on top.

## The tests

`TestAPutFromBeforeARecoverySetsNothingBack` in `backup` has the first case and four more, of the record alone. The first case failed without the fix. `TestALeaderThatWasPausedDuringASaveSetsNothingBack` has the second order of events.

## What it cost

New names in the bucket, from cluster version 4. The earlier ones are still read, and rank below them.

## What failed first

Nothing.

## How it was attacked

A second reader saw the first case fail when saves were ranked by position alone, and read the ranks for a late save that could come out on top. They found none.
