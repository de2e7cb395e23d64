# T1522: a restore from the bucket brings back points that were deleted after a recovery

Area: Storage, backups and imports

## What went wrong

`restore --from-bucket` can bring back points that were deleted after a start from old disks, or after a recovery that missed a resharding. It exits with 0. Restore before you delete, or delete again.

## How it showed

An outside test of the operator's tools found it on real processes, at b21bbbbe. It is two gaps in the fix of A49.

1. The survivor had missed a resharding from 2 partitions to 8. After `recover --without-bucket`, a deletion and a restore with the catalog from before the recovery, 360 of 500 deleted points were back.
2. All nodes started from copies of their disks, with an election after the copies. After a deletion and a restore, all 500 were back.

## The cause

`lackedBy` in `backup` skips a partition that the deletion did not reach. And it orders a list of blocks and a deletion by term and index, which say nothing across a fork of the log. The second is also the cause of [T1524](t1524-an-undone-deletion-erases-later-points.md).

## What fixed it

[A recovery is a state with an end](../open-recoveries.md). The deletion gets 409 until the lists that are set aside have been restored or discarded, and the tenant has been taken out of them. `TestAStartFromAnOldDiskIsOpenUntilItsListsAreRestoredOrDiscarded` plays it.
