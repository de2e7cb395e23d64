# T943: after `recover --reset`, recording rules write their whole past again

Area: Joining, replacing and recovering

## How it showed

An outside test of the operator's tools found it. A team deleted the old points of its recorded metrics. One partition of four was reset, and about 400 of them were back in a complete answer.

## The cause

A group that has lost its state begins at its last edit (`nextWindow` in internal/ruler/define.go), and writes to all of its tenant's partitions.

## What was considered

Such a group could begin at the recovery. But it would then skip the outage, whose points the senders make up, and the alerts of that time. It also needs to know its last window before the reset, which only the lost partition had.

## The fix

*No window whose output may have been deleted is evaluated again.* As each deletion ends ([T1430](t1430-a-failed-deletion-skipped-an-outage.md)), the catalog notes for the tenant how far it reaches, but no further than the watermark. A group whose state a recovery has lost begins after that time. The windows of the outage, and those that were held at the deletion, are later, so they are still evaluated. A tenant without deletions is as before.

## What it cost

A deletion makes one more change of the catalog, from cluster version 10. The catalog keeps no selectors, so any deletion of the tenant counts, and the lost records from before it come back only from a backup or a replay. A group that was behind the watermark at a deletion, and had not caught up when its state was lost, skips those windows.

## The test

`TestAResetBringsBackNoDeletedRecords` in `test/cluster`.
