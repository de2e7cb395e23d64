# U1500: after a recovery, rules record the deleted points that a backup has brought back

Area: Joining, replacing and recovering

## How it showed

Release 0.4.0 had a test that a restore records nothing from such points. It [went with the restore's mending](../changed-tests/open-recoveries.md), and a second reader played its history again on three real nodes.

A tenant had two series and a backup, and deleted one of them. Two nodes were lost, and the survivor knew of the deletion. After the restore and the acceptance, a recorded count was 2 for 1 in the owed windows.

## The cause

A backup brings back what was deleted after it was taken, and the manual says to delete that again. But [an open recovery](../open-recoveries.md) refused every deletion, and its end [starts the owed windows](../rules-owe-the-lost-time.md) at once. No order of the operator's steps gave the right records.

## What fixed it

A deletion with `after_restores` passes an open recovery, and the manual now puts it before the acceptance. If lists that are set aside have the tenant's points, they must have been restored, and the deletion first takes the tenant out of them. It is refused if it may select what an owing rule records, since that was [T1525](t1525-a-restore-records-a-deleted-metric-again.md).

The restore cannot leave those points out by itself, because the cluster keeps no deletion's selectors.

`TestNothingIsRecordedFromPointsThatWereDeletedAfterTheBackup` plays the history above, and `TestADeletionAfterTheRestoresIsNotUndoneByAnother` one with a list.
