# T1161: a restore recorded anew a deleted series that no backup had

Area: Joining, replacing and recovering

## How it showed

An outside test of the fixes to [T233](t233-records-of-lost-time.md) found it. No release had it.

A recorded series began after a recovery, and its team deleted it. A restore of an earlier backup brought its 10 points back, and exited with 0.

## The cause

*What is deleted comes back only from a backup that has it.* The mending took every hole for that of a killed restore, and filled it.

## The fix

The [survey](t233-records-of-lost-time.md#the-proof-that-the-second-fix-lacked) does not reproduce a series with a hole, so that gets only the backup's records. The restore names the metric, and exits with 3. The cost is that the hole of a killed restore is named too, and not filled.

## The test

`TestARestoreNeitherRecordsWhatWasDeletedNorDeletesASendersPointOnAWindow`.
