# S7: a backup older than its retention restored nothing, and said that it succeeded

Area: Storage, backups and imports

## How it showed

The target's tenant had `retention_days=400`. The restore printed "0 points" where the backup had 100, and exited with 0.

## The cause

The cutoff came from the backup's catalog, and points before it were not counted.

## The fix

The cutoff is the retention that the cluster answers with once the settings are in. Points before it are counted for each tenant, and the restore exits with 3. Points that had already expired when the backup was taken are not counted, since the source did not serve them either. See also [S4](s4-restore-stops-at-a-refusal.md), for how a restore goes on and what it reports.

## The tests

`TestARestoreKeepsWhatTheTargetsRetentionCovers` is the first case, on real processes. It fails with the program from before the fix.

## What it cost

A cluster that is older than its retention always has points that are about to expire, so its restores exit with 3 unless the tenant is given a longer retention first. That is true, but scripts must expect it.

## What failed first

Nothing.

## How it was attacked

The test also restores into a cluster that takes the short retention, and demands status 3 and the count.

A second reader ran the first case again as it was written, and it passed. The reader also weighed status 3 for a cluster that is older than its retention, and kept it. No evidence tells a backup that is a little old from one that is too old, the count is true, and the message says how to keep the points.
