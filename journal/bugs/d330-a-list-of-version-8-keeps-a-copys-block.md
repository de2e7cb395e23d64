# D330: a list of version 8 keeps a block that only a copy of the bucket has

Area: Storage, backups and imports

**This bug is fixed** by cluster version 9, as [the last section](#how-it-was-closed) says. The others describe version 8.

## What to do at version 8

Until the upgrade to cluster version 9 is finalized, one node that is given a copy of the bucket can leave a partition with a block that the real bucket lacks. Answers that need it are marked, rules wait, and a leader may stop sealing. Correct that node's `--bucket`, and put the copy's new blocks into the real bucket. If the copy is gone, restart a leader that does not seal, and [give the block up](../../docs/storage.md#giving-up-a-lost-block), since the other replicas have kept its points. That fails if the real bucket has no block of the partition's list at all.

## How it shows

[The head's oracle](../one-head-in-the-bucket.md#the-oracle) met a missing block, and a leader that refused its bucket. We ported it to 8159ec6b, which has both. Each row is 150 histories of 1,000 steps there:

| Faults | Failed | Still unreadable once each replica had led |
|---|---|---|
| All | 7 | 2 |
| All but the copy | 0 | 0 |
| The copy, without stale leaders, late requests or lagging listings | 20 | 14 |

## The cause

At version 8 the log takes a list before any other replica has looked for its blocks. So a leader with the copy logs a block that is only there, and drops its own copy when it restarts.
The next leader would go back to the list that it serves. If it is a merge behind, a block of that list is deleted already. It then builds the points again from its own files, but keeps the missing block's name, since it may be the one with the wrong bucket.

By reading, the stuck leader is the same cause. The node with the copy goes back to a list whose blocks the real bucket has deleted. A leader whose own list is as old finds no block of either, and takes its bucket for the wrong one. Any replica with a later list goes on.

## The fix

A majority reads the head before the log takes its list, which is the fix, and needs version 9. A name that dangles from before is carried into the first head.

## The tests

`TestAListOfVersion8KeepsNoBlockThatOnlyACopyOfTheBucketHas` was marked as failing. The oracle hands out copies at version 8 too. It then lets each replica lead and give up the missing blocks, and demands every point.

No history has lost a point. In one of 667 upgraded ones, seed 1083, the logged list's only block was in the copy, and all three replicas were stuck. The oracle then fetches that block, and we know no remedy without it.
In three, a replaced block was never deleted. Leaders with different buckets keep giving the list new IDs, and it is only sure to remember 32. The oracle excuses that only beyond that number.

## How it was closed

The bug is in what version 8 writes, which must not change while the last release may take over. So finalizing is its fix, as it is for D59, D70 and D72. It never gave a wrong answer: a read that needs the block fails.

A name that dangles into the first head needs nothing that a lost block does not. `recover` declines a head that lacks a block, no replica drops its own points for it, and the operator gives it up. The leader must not do that by itself, since it may be the one with the wrong bucket.

`TestAHeadKeepsNoBlockThatOnlyACopyOfTheBucketHas` has the marked test's history and assertion at version 9. `TestABlockThatDanglesFromVersion8FailsReadsUntilItIsGivenUpAndCostsNoPoint` plays it at version 8, and then finalizes. [The change](../changed-tests/storage-limits.md) is listed.
