# T1341: a restore replaced right records by ones that counted deleted points

Area: Joining, replacing and recovering

## How it showed

An outside test of the operator's tools found it. A team deleted a bad series after a backup. After a recovery the restore brought it back, and changed a recorded sum from 5 to 1000005. The fix of [T233](t233-records-of-lost-time.md) caused it, and no release had it.

## The cause

The mending took whatever differed after the load for owed to lost points. That was the third time that a deletion had misled it, and each check until then had looked for a deletion's traces in the data.

## The fix

*Rules are evaluated again only for a tenant without any deletion in between.* The catalog counts each tenant's deletions, and so a backup has that count too. If the two differ, or the count rises during the restore, the tenant gets only the backup's records, and the restore names what else differs and exits with 3.

The cost is that this holds for a deletion of any metric, also by a retention rule or an earlier mending. Deletions from before cluster version 10 are not counted, so it also holds for every backup of that time.

## The test

`TestARestoreRecordsNothingFromPointsThatWereDeletedAfterTheBackup` in `test/cluster`.
