# D66: a log that had gone back and sealed again deleted the next block

Area: Storage, backups and imports

## How it showed

A second reader found it while attacking the fix of [D61](d61-a-stale-leader-sets-the-pointer-back.md). A partition is recovered from a replica that had logged a list and not yet adopted it. The lost replicas had sealed one more block, and then merged and deleted a block of that list. The listing shows the block that they sealed next, and nothing later.
The leader went back to the list that it served, and took that next block for garbage, though a restore could have brought its points back. This was played in one process, at cluster version 8.

## The cause

A leader that goes back to its own list takes a new ID, and names the old one as a predecessor, so that its objects are collected. That includes what was uploaded for the next version. It did so even when `latest` or a milestone had just shown it that the log itself had gone back.
The collection holds off if it sees a later list of a predecessor. But only the listing can show it one, since `latest` names the new ID by then, and a predecessor's milestones are not followed.

## The fix

A list that takes a new ID has no predecessors if the bucket shows that some log has gone on under the old one. That was the rule already for a leader that had adopted its list.

## The test

`TestALogThatHasGoneBackAndSealsAgainKeepsTheNextBlockThoughTheListingLags` in `internal/shard` fails without the fix.

## What it cost

Nothing. With a listing that did not lag, the old ID's objects stayed before too.

## How it was attacked

Another second reader played 4,000 random histories in one process, with a program that was not kept. They had merges, changes of leader, stale saves, lagging listings, a `latest` that was set back or unreadable, failing reads, buckets that refuse what is missing, lost blocks, a finalized upgrade, and up to two recoveries. The points of each block were inferred from its times.
Where the bucket had lost no block and sealing went on, no log lost a point of its own. Without a recovery, no replaced block stayed. The histories found three ways in which sealing stops: [D70](d70-a-refused-block-stops-sealing.md), [D71](d71-a-doubt-before-a-list-is-adopted-stops-sealing.md) and [D72](d72-no-salvage-from-a-list-of-another-id.md). With the first two fixed, 22 histories still ended without sealing, each with the error of a wrong bucket or of blocks that both lists lack. In 13 of them the bucket had lost a block. Of the other nine, five were read: in four a list of another ID had replaced the blocks, as in D72, and one had two recoveries and a leader that went back to blocks which the first had deleted. A later reader rebuilt that one from this description, and what they got is D72 too: the first recovery's log had deleted the blocks under a new ID. It is the marked test `TestALogThatHasGoneBackTwiceSealsThoughItWentBackToDeletedBlocks`. The other four were never read.
One history, which began at cluster version 7, lost a point of a log that had been given up. That log came from a recovery, had just taken a new ID, and was replaced in a second recovery before it had saved a list under that ID. Its earlier list was hidden by a later one of the same ID. A recovery does not keep what was never saved under a list's last ID.
That reader rebuilt this one too. The point was acknowledged without the replica of the second recovery, so it is a loss that [`recover` announces and marks](../../docs/backup.md#what-a-recovery-marks). A restore from the bucket misses it because the first recovery's log had sealed under the lost log's ID, which is what [D61](d61-a-stale-leader-sets-the-pointer-back.md) leaves before cluster version 8. `TestNoListOfLostReplicasHidesWhatARecoveredLogHasSaved` passes at version 8, and failed when it was run at version 7.

The first reader had suspected that blocks which a salvage names for the next version of the logged ID could be collected after a recovery to just that logged list. They are, if the recovered replica has its own files of those points, and has sealed them again. Otherwise they stay: see `TestARecoveryToJustBeforeASalvageKeepsTheOnlyCopyOfTheSalvagedPoints`.
