# U1500: after a recovery, rules record the deleted points that a backup has brought back

Area: Joining, replacing and recovering

Harm: Wrong answers

**This bug is open.**

## Known issue

After a recovery, rules record their owed windows from points that were deleted after the backup which is restored. Those cannot be deleted again until the loss is accepted, and by then the rules have read them. Delete them then, and [replace the records](../../docs/backup.md#what-is-recorded-after-a-recovery).

## How it showed

Release 0.4.0 had a test that a restore records nothing from such points. It [went with the restore's mending](../changed-tests/open-recoveries.md), and a second reader played its history again on three real nodes.

A tenant had two series and a backup, and deleted one of them. Two nodes were lost, and the survivor knew of the deletion. After the restore and the acceptance, a recorded count was 2 for 1 in the owed windows.

## The cause

A backup brings back what was deleted after it was taken, and the manual says to delete that again. But [an open recovery](../open-recoveries.md) refuses every deletion, and its end [starts the owed windows](../rules-owe-the-lost-time.md) at once. No order of the operator's steps gives the right records.

## The fix that is left to build

Admit a deletion while the recovery is open, if its request says that the restores are done, no list that is set aside has the tenant's points, and it selects no recorded metric. Where lists are set aside, closing them must become a step before the one that lets the rules go on.

## The test

`TestNothingIsRecordedFromPointsThatWereDeletedAfterTheBackup` in `test/cluster` is marked as expected to fail.
