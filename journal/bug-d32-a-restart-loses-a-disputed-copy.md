# D32: a restart loses the only copy of a block that another replica's bucket lacks

**This bug is open.** We found it by attacking the fix of [D27](bug-d27-majority-with-a-copy-of-the-bucket.md).

## How it shows

Two replicas of three have been given a copy of the bucket, and one of them seals old points. It keeps its copy of the block, since the third lacks that. It restarts before its next snapshot, adopts the list again, and drops the files that the block was made of. A replica that is refilled from it cannot read those points.

The read fails, so no answer is short without saying so. The points are lost if the copy of the bucket is deleted before its new objects have been copied into the original.

## The cause

A new block outlasts a restart only once a snapshot has it. A replica asks the others before it drops a copy, but not before it adopts an old block of which it has none.

## What could be done

A replica could download such a block before it adopts the list, if another says that its bucket lacks it. That would also serve the followers that never had a copy. We have not tried it: it changes how every list is adopted, and there was no time left to test that.

## The test

`TestABuilderThatRestartsBeforeItsSnapshotKeepsADisputedBlock` in `shard` is marked as expected to fail. We did not run it on real processes.
