# D13: a node whose bucket was a copy of the right one sealed where no other looks

Area: Storage, backups and imports

## How it showed

One node was given an old copy of the cluster's bucket, and led a partition. The others kept their own files. But a replica that was refilled from that node lacked the blocks that only the copy had, and its reads of them were marked. If all others were refilled and the copy was then lost, so were the points.

## The cause

The copy has the other nodes' claims, so it passed the check of [D8](d8-refilled-from-a-wrong-bucket.md). Nothing in a bucket can show that it is not a copy.

## The fix

Before a replica adopts a block that is new to it, it asks the other replicas whether they see that block in their buckets, and waits for one to say so. The node with the copy never hears that. So it keeps its own files, and its snapshots have every point. Followers ask too, since after a restart a replica does not know which blocks it uploaded itself.

The question comes after the replica's own look in the bucket. Otherwise a leader would not learn that the bucket has lost a block, and would not seal it again.

## The tests

`TestAReplicaThatIsRefilledFromANodeWithACopyOfTheBucketHasEveryPoint` in `shard` is the first case. It failed without the fix, and passes. In a trial on three real processes, the node with the copy logged why it did not adopt its blocks, and answered with every point. Once it had the right bucket again, a restore from that had them all.

## What it cost

A new call, `blocks.witness`, from cluster version 4: one to each other replica for each new block, and at most one read of a byte for each call. A replica adopts no new block while it can reach no other. A partition seals nothing while the node with the copy leads it, and that node's log says why.

A partition with one replica has nobody to ask, and a majority that shares one copy vouches for itself. That is [D27](d27-majority-with-a-copy-of-the-bucket.md).

## What failed first

The first fix also asked nodes that were gone for good, so the only survivor of a recovery sealed nothing. A test of S6 showed that, and so did following the backup guide on real processes. Those nodes are no longer asked. `TestTheOnlySurvivorOfARecoverySealsIntoItsBucket` in `test/cluster` fails with that fix, and passes now.

Two tests' fixtures knew of only one call between replicas. [The changed tests](../changed-fault-tests.md) have them.

## How it was attacked

A second reader saw the test fail without the question, and ran the tests of a wrong bucket and of a sole survivor on real processes. Two replicas with one copy did vouch for each other. That is mended where they are a minority, and is otherwise [D27](d27-majority-with-a-copy-of-the-bucket.md). By reading, a dead replica stops no sealing while a majority is up, and a node of an earlier release is never asked, since it cannot be in a cluster of version 4. One replica that is being copied to a second node waits while that node is down, until it is removed.
