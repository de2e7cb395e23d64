# D45: a listing that lagged made a leader take its bucket for a wrong one

Area: Storage, backups and imports

## How it showed

`TestARestoreFindsTheLatestListThoughTheListingLags` failed once in CI: for three minutes a restore found 142 of 200 points. The node had logged that its bucket had none of a partition's blocks, and that it had put back a block which the bucket had never lost.

It depended on the time of day. With blocks of 2 s a "day" lasts 48 s, and is merged 8 s after its end. The test freezes the bucket's listing some 9 s after its first write. If that write came just before the end of a day, its block was built again between the freeze and the sealing of the second write.
We started the test at twelve moments of the 48 s. Those 2 and 3 s before the end failed, one with the very same 142 points.

## The cause

The test was right. A leader took a block for absent if the listing lacked it. Once a merge had replaced every listed block, or if the listing was from before the partition's first block, it concluded that it had been given the wrong bucket, and sealed nothing until the listing caught up.
The same belief made it upload blocks again with a false warning, and kept it from collecting garbage.

## The fix

All of the shard's listings go through `listBucket`. It reads the last byte of each block of the served and the logged list that the listing lacks, and adds those that are there. A wrong bucket has none of them, and is refused as before. See also [D46](d46-a-lagging-listing-hides-a-later-list.md).

## The tests

`TestSealingGoesOnThoughTheListingLacksTheFirstBlock`, `TestSealingAndCollectingGoOnThoughTheListingLacksAMergedBlock` and `TestABlockThatOnlyTheListingLacksIsNotUploadedAgain` each failed without the fix.
The test that CI ran is unchanged, and passed at all twelve moments.

## What it cost

Nothing while the listing has every block. Otherwise each listing is followed by one small read for each block that it lacks. On a node with the wrong bucket that is all of the partition's blocks, at each attempt. Those reads count in `tidemark_bucket_failures_total`.

## What failed first

Nothing. A read that fails for another reason than a missing object leaves the block absent, as it was before. To fail the whole job would stop sealing for good on a bucket that answers 403 for a lost block.

## How it was attacked

By reading, the opposite lag is still believed: a block that has been deleted counts as present for as long as it is listed. A replica reads each new block before it adopts a list, so that does not rest on the listing.

A second reader ran the shard's tests of a wrong bucket and of a copy, which pass as before, and D27's fails as before. A read finds only what a true listing would show, so neither case can get worse. They judged a bucket whose reads hang by reading alone: a listing then takes up to three timeouts of 20 s longer, and nothing can be sealed anyway, since uploads are read back.
