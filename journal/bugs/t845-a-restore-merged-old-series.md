# T845: a restore merged the old series of a tenant of the same name

Area: Storage, backups and imports

## How it showed

An outside test of the fix of [T231](t231-senders-before-a-restore.md) found it. No release had it.

A tenant had three series of `db_lag` from five days ago, which differed in `replica`. Another cluster's backup was restored, whose tenant of that name had `ha_replica_label=replica`. One series was left, also after the setting was taken back, and the restore exited with 0.

## The cause

*A restore keeps the points that are there.* The restore took all the history of an unrelated tenant for what the source's senders had just written.

## The fix

Commit 3ca25786 is undone, so a restore copies, deletes and ends none of the cluster's series. [The second fix](t231-senders-before-a-restore.md#the-second-fix) of T231 is in the intake.

## The test

The code of the cause is gone. `TestARestoreThatChangesHowSeriesAreNamedSaysSoAndTouchesNone` asserts that old series and a job's last point outlast two restores that bring such settings.
