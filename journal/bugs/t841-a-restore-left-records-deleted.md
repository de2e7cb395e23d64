# T841: a restore deleted recorded points, and did not record them again

Area: Joining, replacing and recovering

## How it showed

An outside test of the fix of [T233](t233-records-of-lost-time.md) found it. No release had it.

One rule recorded a maximum over `[1h]`, and another failed now and then. After a recovery from a survivor that was behind the backup, the restore left the first without its 20 points since, and a second run exited with 0. A SIGINT after the deletion did the same without a failing rule.

## The cause

*A restore keeps the points that are there.* The restore deleted all metrics first, and its replay stopped at the first window that failed. A second run found no difference from the backup, and so mended nothing.

## The fix

Commit 27a33830 is undone. [The second fix](t233-records-of-lost-time.md#the-second-fix) of T233 says how it avoids this. A `kill -9` between a deletion and its write still leaves a hole of up to 256 windows. The next run puts back what the backup has of it, names the metric and exits with 3 ([T1161](t1161-a-restore-recorded-a-deleted-series.md)).

## The test

The code of the cause is gone. `TestARestoreKeepsWhatRulesRecordedAndTheManualsStepsMendIt` asserts that every point of a group that was edited after a recovery outlasts two restores. T233's page names the other tests.
