# What a restore does to records after a recovery

The second fix of [T233](../bugs/t233-records-of-lost-time.md) has a restore replace provisional records, where it used to name them and exit with 3.

| Test | Change |
|---|---|
| The two that were marked for T233 | They expect exit 0, as their comment had said that they would. Their comparison is unchanged. |
| `TestARestoreKeepsWhatRulesRecordedAndTheManualsStepsMendIt` | It required that the wrong records outlast a restore. It now edits the group first, which is when they must, and requires that of all records up to the edit. |

## The second reader's verdict

The reader was an outside test of the fixes to the operator's tools. The two unmarked tests are stricter (exit 0, same comparison), but the third is less strict: it checks only the records up to the edit, though docs/backup.md says that an edited group's values stay. It was also the check that an unedited group's records outlast a restore, and `requireRightRecords` is no substitute, since it compares with today's evaluation just as the mending does, so it would pass T1160.

A second reader then read the two changes below, and found that the first answers that verdict, though of the two excepted metrics it checks only the last three records after the edit, so a hole before those would pass. The second is justified, since a killed restore's hole and a team's deletion were the same request, and T1161's test requires exit 3 and the metric's name at every run. But it is less strict about what is still promised: it checks only the time of the last record of `orders:all`, so it would pass if the backup's earlier records were missing, or any had a wrong value. The old step compared every window, and the new one should compare the span with the backup's records.

## What changed after that verdict

The third test again requires that all records outlast the restores, also those after the edit. It excepts two metrics that are still wrong then, and requires their true values, which it has as constants. docs/backup.md now says that only the values from before an edit stay. `TestARestoreKeepsRecordsWhoseInputHasBeenDeleted` compares an unedited group's records before and after two restores.

`TestARestoreMendsWhatRulesRecordedWithoutTheLostPoints` required that a second restore fills a deleted span, which is [T1161](../bugs/t1161-a-restore-recorded-a-deleted-series.md). That step has moved to T1161's test, which requires the backup's records, no others, and exit 3.

After the second verdict, T1161's test compares every record of the deleted span with what the backup gives an empty cluster, and the third test allows no hole after the edit.

A second reader found that both changes answer the second verdict. T1161's test compares the times and values of the whole deleted span with a restore that mends nothing, and the check before it keeps that from being a comparison of two empty lists; the third test requires one second between all records from the edit on. Both restore from a backup, so no test had the hole of a killed restore from the bucket, which a second run did not fill (T1431).
