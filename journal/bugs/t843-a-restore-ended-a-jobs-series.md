# T843: a restore ended a series that nothing had renamed

Area: Storage, backups and imports

## How it showed

An outside test of the fix of [T231](t231-senders-before-a-restore.md) found it. No release had it.

A tenant had `otlp_promote_resource_attributes`. A job sent `job_failed` of 0 to the new cluster by remote write, and 1 three seconds later. After the restore the series was absent: `job_failed == 1` never paged, and `absent(job_failed)` did.

## The cause

*A restore keeps the points that are there.* Under that setting the restore suspected every series, and wrote a stale marker into any that seemed overdue, although none had begun in its place.

## The fix

Commit 3ca25786 is undone, so a restore copies, deletes and ends none of the cluster's series. [The second fix](t231-senders-before-a-restore.md#the-second-fix) of T231 is in the intake.

## The test

The code of the cause is gone. `TestARestoreThatChangesHowSeriesAreNamedSaysSoAndTouchesNone` asserts that old series and a job's last point outlast two restores that bring such settings.
