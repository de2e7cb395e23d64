# T844: a restore copied misnamed series, and left the originals

Area: Storage, backups and imports

## How it showed

An outside test of the fix of [T231](t231-senders-before-a-restore.md) found it. No release had it.

A pair and OTLP senders wrote to a cluster before the restore gave their tenant its settings. If its upgrade was not finalized, or the restore was interrupted and run again, a sum from before the restore was 80 for 40, and 67 deltas of 1 summed to 78.

## The cause

*A restore keeps the points that are there.* The restore copied before it knew that it could delete. A second run did not recognise the first one's copies.

## The fix

Commit 3ca25786 is undone, so a restore copies, deletes and ends none of the cluster's series. [The second fix](t231-senders-before-a-restore.md#the-second-fix) of T231 is in the intake.

## The test

The code of the cause is gone. `TestARestoreThatChangesHowSeriesAreNamedSaysSoAndTouchesNone` asserts that old series and a job's last point outlast two restores that bring such settings.
