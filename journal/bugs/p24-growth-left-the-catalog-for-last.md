# P24: three nodes were `up` while the catalog was on one disk

Area: Checking the fixes

## How it showed

In the story `alone-joined`, a single node grew to three. `/admin/nodes` had all three as `up`, and every partition had three replicas. A rule and a pager were then saved, all nodes were killed, and the first returned empty.
The other two never had a majority of the catalog again, and the first could not rejoin. Their reports showed 32 replicas each, and none of the catalog. Only `recover` would have helped, and their copies might have lacked the last changes.

## The cause

A node is sent 16 replicas at a time, and the catalog was the last in line. With 512 partitions of real data, it stayed on one disk for the whole growth.

A node also counted as `syncing` only while a move to it had been planned. So it showed as `up` between any two batches, and before the catalog's turn.

## The fix

The catalog does not wait for a place among the 16, so it is in the first batch. A storage node is `syncing` for as long as some group has fewer replicas than it should and lacks that node, whether or not the move has been planned.

## The tests

`TestTheCatalogIsAmongTheFirstGroupsThatAGrowingClusterCopies` and `TestNewcomersAreUpOnlyOnceEveryPartitionHasItsReplicas` both failed without the fix. [The journal of the check](../promise-check-after-the-fixes.md) has the rerun of the story.

## What it cost

A node may be sent 17 replicas at a time.

## What failed first

Nothing.

## How it was attacked

By reading: a cluster with fewer nodes than replicas must still become `up`. It does, since each of its nodes is then in every group.

A second reader started two nodes with `--replicas 3`, and both became `up`. With four nodes and `--replicas 4` or 5, one never did, so the reasoning above did not hold for the catalog. That is [L30](l30-a-node-is-syncing-for-ever.md), and is fixed.
