# T1343: a recovery hid an earlier restore, so the next undid later edits

Area: Joining, replacing and recovering

## How it showed

An outside test of the operator's tools found it. A cluster was restored from another's backup, edited, recovered, and restored from that backup again. Its settings went back, and so did a deleted rule group.

## The cause

*Later edits stay.* The recovery moved the restore's baseline among the earlier ones, where only a backup of the same cluster looked.

## The fix

Another cluster's backup looks there too. A baseline from before the name's last deletion does not count. It lasts for eight recoveries.

## The test

`TestEditsAfterARestoreOutlastARecoveryAndTheSameRestore` in `test/cluster`.
