# T1523: a restore from the bucket lacks the points of a forgotten resharding

Area: Storage, backups and imports

## What went wrong

After a recovery or a start from old disks that missed a resharding, `restore --from-bucket` lacks the new partitions' points, and exits with 0. After a recovery, restore with the `-before-recovery-` catalog, and keep it until then.

## How it showed

An outside test of the operator's tools found it on real processes, at b21bbbbe. The survivor had missed a resharding from 2 partitions to 8. After `recover --without-bucket` and a restore with the cluster's own ID, complete answers had 122 of 500 sealed points. 1a1dfa2e had 185. It does not show without the resharding.

## The cause

`mayHold` in `backup` goes by the revived catalog's layout, so the other partitions' lists are not read for that tenant.

## What has been tried

A change that reads every partition's lists, and names those outside the layout as left out, passed its package's tests. It was not ready in time for a run on real processes, and is not in the product. Restoring those points by itself would bring back deleted ones, while [T1522](t1522-a-restore-brings-back-deleted-points-after-a-fork.md) is open.

## What fixed it

[A recovery is a state with an end](../open-recoveries.md). A restore reads every partition's lists for every tenant, and each leader compares its head though it has nothing to seal. `TestAStartFromAnOldDiskIsOpenUntilItsListsAreRestoredOrDiscarded` plays it.
