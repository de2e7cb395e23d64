# D13: a node whose bucket is a copy of the right one seals where no other looks

**This bug is open.**

## How it shows

One node is given an old copy of the cluster's bucket, and leads a partition. The others keep their own files. But a replica that is refilled from that node lacks the blocks that only the copy has, and its reads of them are marked. If all others are refilled and the copy is then lost, so are the points.

## The cause

The copy has the other nodes' claims, so it passes the check of [D8](bug-d8-refilled-from-a-wrong-bucket.md).

## The test

`TestAReplicaThatIsRefilledFromANodeWithACopyOfTheBucketHasEveryPoint` in `shard`.

## What was tried

The fix of D8 does not reach it. Nothing in a bucket can show that it is not a copy, so the leader must ask another replica whether it has seen the new block. That needs a new call, which has not been written.
