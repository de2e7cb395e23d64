# D27: a majority that is given a copy of the bucket seals into the copy

**This bug is open.** It was left by the fix of [D13](bug-d13-a-copy-of-the-bucket.md).

## How it shows

Two of a partition's three replicas are given one copy of the cluster's bucket. They vouch for each other's blocks and drop their own files. The third keeps its own. If it is refilled from them, its reads of those blocks are marked incomplete. A partition's only replica does the same by itself, and lacks those blocks once it has the original bucket again.

The points are in the copy, and are lost only if that is deleted. Copying its objects into the original mends it.

## The cause

Nothing in a bucket shows that it is a copy, so the replicas go by their majority.

## Why no fix is possible

Take two histories. In one, two nodes are given a copy by mistake, and the operator will delete the copy. In the other, the operator moves the cluster to a copy on purpose, has yet to restart the third node, and will delete the original. Every node sees the same in both, but the first demands that the blocks go to the original, and the second that they go to the copy. For a single replica the two histories are the same without the third node.

The safe side would be to drop no file until every replica has seen the block. Then one node that is down would stop all its partitions from purging deleted points and fill the others' disks, and a single replica would gain nothing.

## What was fixed

Of five replicas, two with a copy also vouched for each other, though they were the minority. A replica now needs the word of half of the others. `TestTwoOfFiveReplicasWithACopyOfTheBucketDoNotVouchForEachOther` in `shard` failed without that. With five replicas it costs the wait for a second answer.

## The tests

`TestAReplicaThatIsRefilledFromAMajorityWithACopyOfTheBucketHasEveryPoint` in `shard` is marked as expected to fail. The single replica was only reasoned about.

## How it was attacked

No second reader has attacked it yet.
