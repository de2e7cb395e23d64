# D23: a leader still sealed nothing if the block that it never saw was recent, or the only one

Area: Storage, backups and imports

## How it showed

We found it by attacking the fix of [D22](d22-follower-that-never-saw-a-lost-block.md), whose tests lost only old blocks. If the lost block was recent, the leader saved its points in a new list, and then could not adopt that. If the bucket had no other block of the partition, the leader did not try. Either way it sealed nothing, and could not give the block up. No data was lost.

## The cause

A replica adopts a list only once it has downloaded the recent blocks, and nobody could send this one. In the second case, a bucket with none of the blocks was taken for the wrong one.

## The fix

A failed download no longer keeps a replica from a new list if it has rescued that block, or already reads it from the bucket. It goes on trying. And a bucket that has the saved copy of the logged list counts as the right one.

## The tests

`TestALeaderThatNeverSawARecentLostBlockSealsAndSavesItsPoints` and `TestALeaderThatNeverSawThePartitionsOnlyBlockSavesItsPoints` in `shard` each fail without their part of the fix, and pass.

## What it cost

Nothing. A leader whose bucket has neither any of the blocks nor that list still waits, since its mount may be missing.

## What failed first

Nothing.

## How it was attacked

A second reader saw the first test fail without the download that may now fail. They read that part, and found nothing. It excuses only a block that the replica already reads from the bucket, or has rescued for that very list, and a snapshot does without such a block. They ran the simulation that loses blocks, as [D22's page](d22-follower-that-never-saw-a-lost-block.md) tells.
