# U101: answers were complete without the points that a bucket had not sealed

Area: Storage, backups and imports

## How it showed

After `restore --from-bucket` into a new cluster, on real processes at 9bd76629, a tenant had 0 of 500 points in a complete answer. The restore said once that the last hour was missing, and exited with 0.

## The cause

A restore carried a mark over only if the source had been recovered. But a bucket always lacks the unsealed points.

## What fixed it

Such a restore sets `restored_loss_at` to its own start, before it sends a point. Nothing says when the source took its last write, so no earlier time is safe. `TestARestoreFromTheBucketMarksWhatWasNotSealed` plays it.
