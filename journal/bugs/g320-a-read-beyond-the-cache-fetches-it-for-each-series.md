# G320: a read that outgrows the block cache fetches its blocks hundreds of times

Area: Storage, backups and imports

## How it showed

An outside test of the fix of [G122](g122-a-query-fills-the-disks-and-stops-all-writes.md) found it. No release had it with this disk. One node had 2 GiB free, and 40 daily blocks of 26 MiB in all.
A query of 3,000 series took 0.3 s over 30 days. Over 40 days it took 53 s, and fetched 6.3 GiB from the bucket.

## The cause

That fix left such a node a cache of 32 pieces in memory, whatever their size. But any cache has this cliff. A query reads all its blocks side by side, a page of each at a time.
Once the cache holds less than a piece of each, it always evicts the one that is needed next, and every page costs a piece of up to 1 MiB.

## The fix

A piece that is missed for the third time in quick succession comes in slices of 64 KiB. The 32 MiB in memory are counted in bytes, and hold 512 of those. So a read of up to that many blocks fetches each byte about three times at worst, on any disk.

| Option | Why not |
|---|---|
| Give the cache its 64 MiB of disk back | It moves the cliff to 65 blocks, and brings G122 back |
| Slices from the second miss | A panel that is larger than the cache would make 16 times as many requests at each refresh |
| Let a cursor keep its page in a read's last attempt | Built, and dropped. We had guessed that pages were read again for each series, but the 10,000 fetches were near the number of pages |

## The test

`TestBlocksThatAreReadSideBySideAreFetchedOnlyAFewTimesWhateverTheCacheHolds` in `blockstore`, with full and roomy disks. The outside test's query now takes 0.1 s and fetches 7 MiB.
