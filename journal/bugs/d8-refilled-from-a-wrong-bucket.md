# D8: a replica that was refilled from a node with the wrong bucket lacked its blocks

Area: Storage, backups and imports

## How it showed

This was left by the fix of [S10](s10-dropped-on-the-leaders-word.md). A leader whose bucket was a folder of its own sealed into that, and dropped its files. A replica that was refilled from its snapshot could not read the older points. Once both others had been refilled, that folder had the only copy.

## The cause

The leader did see the block in its bucket. It had no evidence that the bucket was the cluster's.

## The fix

Every node already writes a claim into its bucket. A replica now adopts new blocks only if its bucket has the claim of another replica of the partition. So the node with the wrong bucket keeps its own files, and its snapshots have every point. Refusing to upload would do too, but a cluster that is being given a bucket may as well begin with that.

## The tests

`TestAReplicaThatIsRefilledFromANodeWithABucketOfItsOwnHasEveryPoint` in `shard` is the first case, and failed without the fix. S10's two cases on real processes still pass.

## What it cost

One more small read of the bucket for each list with new blocks, on each replica. A partition seals nothing while a node leads whose bucket no other replica uses, and that node's log says why.

## What failed first

Nothing.

## How it was attacked

With a node whose bucket is a copy of the right one, claims and all. That was not noticed, and is [D13](d13-a-copy-of-the-bucket.md).

A second reader checked that release 0.1.0 writes its claim under the same name, so that the first node to be upgraded goes on adopting blocks. Healthy clusters of one and of three real processes sealed into a folder, and were restored from it.
