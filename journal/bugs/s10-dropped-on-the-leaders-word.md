# S10: replicas dropped their copies on the leader's word that a block was in the bucket

Area: Storage, backups and imports

## How it showed

When only the leader had been given `--bucket`, the others dropped their blocks, and with that node down answers had 0 of 100 points. When one node had a folder of its own as its bucket, its loss lost all 100.

## The cause

A replica adopted any list that said that its blocks were in the bucket.

## The fix

Before it adopts such a list, a replica reads the last byte of each new block from its own bucket. Until that works it keeps its old list, and with it its own files. A read is better evidence than a listing, which some servers let lag.

That alone would stop sealing for good once the node with the wrong bucket was gone. So a leader whose bucket answers, and lacks a block of the latest list, goes back to the list that it serves and seals those periods again. It takes a new list ID, so nothing that the others rely on becomes garbage, in case it is itself the node with the wrong bucket.

## The tests

`TestAReplicaKeepsItsBlocksUntilItCanReadTheBucket` and `TestOneNodesWrongBucketLosesNoPoint` are the first cases, on real processes. They fail with the program from before the fix. The second now also demands that the points reach the right bucket.

## What it cost

One more request to the bucket for each block and follower. A follower that cannot reach the bucket keeps its own files meanwhile. Blocks from before a leader went back were never deleted from the bucket, until the fix of D18.

## What failed first

Nothing.

## How it was attacked

The simulation of three replicas with a faulty bucket passes. We then found that a replica which is refilled from the node with the wrong bucket takes that node's list with its snapshot, and would drop the blocks that came with it. It now keeps them until it has seen them in its own bucket, which `TestABlockThatCameWithASnapshotIsKeptUntilItIsSeenInTheBucket` checks. Older blocks do not travel with a snapshot, so such a replica still lacked those.

A second reader ran the first cases again as they were written, and they passed. Changing leaders while one went back found [D7](d7-sealing-stops-after-going-back.md). The refilled replica is [D8](d8-refilled-from-a-wrong-bucket.md) and [D13](d13-a-copy-of-the-bucket.md). The blocks that stay in the bucket are [D18](d18-blocks-from-before-going-back.md). All three have since been fixed. By reading, a follower that has not seen a block before the bucket loses it adopts no later list until the block is given up, and should it lead meanwhile, it may seal nothing. That is [D22](d22-follower-that-never-saw-a-lost-block.md).
