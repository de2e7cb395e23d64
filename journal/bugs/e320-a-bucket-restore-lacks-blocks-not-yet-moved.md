# E320: a restore from a bucket that was added later lacks whole partitions, and exits with 0

Area: Storage, backups and imports

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost data
- **Takes:** a rare combination: all disks are lost before a new bucket has been filled. Deletions put that off
- **Promise:** "A restore from the bucket gives every sealed point" (D17). "A restore exits with 0 only if it has loaded everything" (`docs/backup.md`). "The leaders upload what there is" (`docs/storage.md`).
- **Shown:** 3 of 3 runs. Control (no deletions): 0 of 1.

A node with 40 hours of sealed history is restarted with `--bucket`, while series are deleted every few seconds. Half a minute later the bucket has the catalog, and none of 300 blocks.

`restore --from-bucket` exits with 0, and gives 0 of 16,000 samples. It says only that unsealed points are missing, "usually the last hour". The operator accepts that loss, and answers are complete.

It first showed on three nodes with eight deletions. After about 100 s, two runs of three lacked 14% and 32% of the samples. In the one whose bucket was kept, two partitions had no folder there. Periods were 10 s, which makes more blocks.

## The cause

A partition's documents said `has_blocks` only of blocks that were in the bucket, so the restore took a partition that had yet to upload for an empty one. The upload comes last, once nothing is left to merge or purge, so deletions put it off.

## The fix

`has_blocks` is set for any sealed block. The restore names such a partition, and exits with 3.

The order of the work stays. The first list in a bucket must be one that every replica can adopt, and only a list with all periods sealed and purged is sure to be that. So a cluster that deletes series without a pause still uploads late.

## The test

`TestARestoreNamesAPartitionWhoseBlocksNeverReachedTheBucket` in `test/cluster`.
