# D32: a restart lost the only copy of a block that another replica's bucket lacked

Area: Storage, backups and imports

## How it showed

We found it by attacking the fix of [D27](d27-majority-with-a-copy-of-the-bucket.md). Two replicas of three had been given a copy of the bucket, and one of them sealed old points. It kept its copy of the block, since the third lacked that. It restarted before its next snapshot, adopted the list again, and dropped the files that the block was made of. A replica that was refilled from it could not read those points.

The read failed, so no answer was short without saying so. The points were lost if the copy of the bucket was deleted before its new objects had been copied into the original.

## The cause

A new block outlasts a restart only once a snapshot has it. A replica asked the others before it dropped a copy, but not before it adopted an old block of which it had none.

## The fix

It now asks then too. If another replica's bucket lacks such a block, it downloads that before it adopts the list, and keeps its own files if it cannot. So the followers have a copy as well, and it no longer matters which of them the third is refilled from.

## The tests

`TestABuilderThatRestartsBeforeItsSnapshotKeepsADisputedBlock` in `shard` is the first case, and `TestAFollowerFetchesADisputedBlockBeforeItDropsItsFiles` is the follower's. Both fail without the fix. `TestAFollowerFetchesNoOldBlockThatNobodyDisputes` checks that a replica which is merely down causes no download. We did not run it on real processes.

## What it cost

One more call to each other replica for each old block that a follower adopts. A replica that is paused holds up such an adoption by two seconds. While one node has another bucket, all the others download every new block of its partitions, where only the builder used to keep the old ones.

## What failed first

The marked test still failed with the fix, for a reason of its own. It reopened the replica on a copy of its disk, and left the block cache on the old one, so the downloaded block could not be moved into the snapshot. [The test was changed](../changed-fault-tests.md#a-builder-that-restarts-on-its-own-disk).

## How it was attacked

A second reader took out the download, and both tests failed. They read the adoption for a wait that never ends: a replica that is dead or paused, and has not objected, causes no download, and a failed one is tried again with the next list. They found nothing, and did not run it on real processes either.
