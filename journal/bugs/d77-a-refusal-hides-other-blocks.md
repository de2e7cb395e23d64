# D77: a refusal of a lost block hid the blocks that it was made of

Area: Storage, backups and imports

The fix of [D70](d70-a-refused-block-stops-sealing.md) opened the way to it, and it was never released.

## How it showed

A second reader found it while attacking that fix. A bucket that refuses what is missing loses a merged block, and still has the two that it was made of. The listing lacks one of those. A leader that had yet to adopt the merge took that one for lost too, and so kept the merged block in its list in place of going back to the two.
Reads of those points failed from then on, though the bucket had them all. This was played in one process.

## The cause

The blocks that a listing lacks are looked for by reading them. That search ended at the first failure, since reads that hang would each take their whole timeout. In such a bucket the lost block is a failure, and it came first.

## The fix

The search goes on after a refusal, which is an answer and does not hang.

## The test

`TestARefusalOfALostBlockHidesNoneOfThoseThatWereSealedBefore` in `internal/shard` fails without the fix. `TestARefusalOfALostBlockHidesNoneOfThoseThatItWasMadeOf` did so until [D78](d78-going-back-to-blocks-that-a-stale-leader-deletes.md), since when that leader waits.

## What it cost

While a bucket refuses reads, each listing is followed by one read for each block that it lacks, and no longer by one in all.

## How it was attacked

A second reader saw the test fail without the fix, and found no new bug in it, by reading alone. A refused block is still not counted as found, so going on can only add blocks that have been read. Any other failure still ends the search.
