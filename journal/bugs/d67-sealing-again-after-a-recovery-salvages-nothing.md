# D67: a log that had gone back and sealed again did not salvage blocks that were still listed

Area: Storage, backups and imports

## How it showed

It is [D63](d63-no-salvage-of-blocks-that-are-still-listed.md) by another road, which a second reader found. The replica from which the partition is recovered had logged a list and not yet adopted it. The lost replicas had merged and deleted its blocks, and a lagging listing still shows them. The leader took a new ID and salvaged nothing, so answers that needed those blocks stayed marked.
This was played in one process.

## The cause

A leader that goes back to the list that it serves tried a salvage only if the listing lacked one of that list's blocks.

## The fix

It tries one whenever it has found a later list than the logged one. The salvage reads from each block, as it has since D63.

## The test

`TestALogThatHasGoneBackAndSealsAgainSalvagesBlocksThatTheListingStillShows` in `internal/shard` fails without the fix.

## What it cost

One more listing and one small read for each block, in that case alone.

## How it was attacked

A second reader's [random histories](d66-sealing-again-after-a-recovery-deletes-the-next-block.md#how-it-was-attacked) had this fix, with recoveries and lagging listings. They showed three other ways in which a recovered leader stops sealing: [D70](d70-a-refused-block-stops-sealing.md), [D71](d71-a-doubt-before-a-list-is-adopted-stops-sealing.md) and [D72](d72-no-salvage-from-a-list-of-another-id.md).
