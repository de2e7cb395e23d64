# D60: a recovered partition that had left its ID in doubt salvaged nothing

Area: Storage, backups and imports

It was left by the fix of [P63](p63-an-unreadable-pointer-stops-sealing.md). The fix takes effect at cluster version 7.

## How it showed

A partition goes on from an old replica, whose blocks the lost replicas had merged and deleted. The listing lags, and the object `latest` cannot be read, both for one to eight minutes. The leader gives the list a new ID, and that list still named the deleted blocks, also once the listing had caught up.
Answers that needed them were marked incomplete. Their points stayed in the later blocks, from which a restore brings them back. This was played in one process, and has not been seen on real nodes.

## The cause

Points were salvaged from a later list only as the list got its new ID, since until then the numbers of series and tenants mean the same in both. At that moment the leader could not find the later list.

## The fix

From cluster version 7, a doubted predecessor records its highest serial number. At each step the leader looks for a later list under that ID, and salvages from it up to that number. The tenants need no record, since only those of the missing blocks are read. A failure holds up no other work on blocks.

A list forgets a deletion once that is purged, and the later list's blocks may still have its points, so nothing can be salvaged after that. Before such a list finishes a deletion, its leader therefore reads the last byte of each block of an earlier ID. If all are there, none will need salvaging. Otherwise the deletion is kept until the missing ones have been salvaged, given up or dropped. Its points leave the other blocks as usual.

From cluster version 8 this is seldom needed. The [milestones](d61-a-stale-leader-sets-the-pointer-back.md#the-fix) lead to the later list without `latest`, and the blocks are salvaged at once.

## The tests

These are in `internal/shard`.

- `TestALogThatHasGoneBackSalvagesItsBlocksThoughThePointerCanNeverBeReadAndTheListingLags` was the first marked test, and runs at versions 7 and 8.
- `TestBlocksAreSalvagedAfterADoubtThoughADeletionHasBeenPurged` was the second. It runs at version 7, so that there is a doubt, and fails if the deletion is not kept.
- `TestADeletionThatWaitsForASalvageEndsWhenTheMissingBlocksAreGone` has a listing that never catches up.
- `TestPointsThatAreSalvagedAfterADoubtGoToTheirOwnSeries` has given the lost replicas' numbers to other series and tenants. It fails with the list's present serial number in place of the recorded one.
- `TestASalvageAfterADoubtBringsBackNoDeletedPoints` has a deletion that is still to be purged, and one that concerns none of the missing blocks.

## What it cost

A partition with a doubted predecessor lists its folder at each step, and so every ten seconds while it is idle. That ends when it has no block of an earlier ID left, or purges a deletion. If the later list's blocks are lost too, each step tries them again.

While such a partition lacks a block, its deletions stay in its state with their selectors, and count against their tenant's room for them. That is so for any lost block that a deletion overlaps. The compactor's job fails meanwhile, and its warning says what to do.

## How it was attacked

A second reader tried to make it give a point twice, and to give a deleted tenant's points to a new one of the same name. It did neither: see `TestASalvageAfterADoubtGivesAPointThatBothLogsTookOnce` and `TestASalvageAfterADoubtGivesNothingToATenantThatWasMadeAgain`. No salvage was run on real nodes.
The serial number was at first recorded at every cluster version, which caused [D62](d62-a-doubt-that-an-older-release-misread.md).
Another second reader saw both tests of a kept deletion fail without that rule. By reading, a block that is lost for good holds deletions only until it is given up or expires.
A leader that had yet to adopt its list could still salvage nothing, which is [D71](d71-a-doubt-before-a-list-is-adopted-stops-sealing.md).

## What failed first

At first nothing was salvaged after any purge. We tried it without that condition: the partition was whole again, but `TestASalvageAfterADoubtBringsBackNoDeletedPoints` failed, since its purged deletion was undone. To keep every deletion for as long as the doubt lasts seemed too dear, since a doubt never ends. It is enough to keep them while a block is missing.
