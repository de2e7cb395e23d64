# D60: a recovered partition that had left its ID in doubt salvaged nothing

**Part of this bug is open.** It was left by the fix of [P63](bug-p63-an-unreadable-pointer-stops-sealing.md). From cluster version 7 such a partition salvages its blocks, unless it has purged a deletion meanwhile. Before that version it salvages nothing.

## How it showed

A partition goes on from an old replica, whose blocks the lost replicas had merged and deleted. The listing lags, and the object `latest` cannot be read, both for one to eight minutes. The leader gives the list a new ID, and that list still named the deleted blocks, also once the listing had caught up.
Answers that needed them were marked incomplete. Their points stayed in the later blocks, from which a restore brings them back. This was played in one process, and has not been seen on real nodes.

## The cause

Points were salvaged from a later list only as the list got its new ID, since until then the numbers of series and tenants mean the same in both. At that moment the leader could not find the later list.

## The fix

From cluster version 7, a doubted predecessor records its highest serial number. At each step the leader looks for a later list under that ID, and salvages from it up to that number. The tenants need no record, since only those of the missing blocks are read. A failure holds up no other work on blocks.

## The tests

These are in `internal/shard`.

- `TestALogThatHasGoneBackSalvagesItsBlocksThoughThePointerCanNeverBeReadAndTheListingLags` was the marked test, and passes unchanged.
- `TestPointsThatAreSalvagedAfterADoubtGoToTheirOwnSeries` has given the lost replicas' numbers to other series and tenants. It fails with the list's present serial number in place of the recorded one.
- `TestASalvageAfterADoubtBringsBackNoDeletedPoints` has a deletion that is still to be purged, and one that has been.

## What it cost

A partition with a doubted predecessor lists its folder at each step, and so every ten seconds while it is idle. That ends when it has no block of an earlier ID left, or purges a deletion. If the later list's blocks are lost too, each step tries them again.

## How it was attacked

A second reader tried to make it give a point twice, and to give a deleted tenant's points to a new one of the same name. It did neither: see `TestASalvageAfterADoubtGivesAPointThatBothLogsTookOnce` and `TestASalvageAfterADoubtGivesNothingToATenantThatWasMadeAgain`. No salvage was run on real nodes.
The serial number was at first recorded at every cluster version, which caused [D62](bug-d62-a-doubt-that-an-older-release-misread.md).

## What failed first, and what is left

The list forgets a deletion once that is purged, and the later list's blocks may still have its points. So nothing is salvaged after any purge. We tried it without that condition: the partition was whole again, but `TestASalvageAfterADoubtBringsBackNoDeletedPoints` failed, since its purged deletion was undone. A marked answer is the lesser harm.
`TestBlocksAreSalvagedAfterADoubtThoughADeletionHasBeenPurged` is marked as expected to fail. To keep every deletion for as long as the doubt lasts would mend it, but a doubt never ends, and that was not built.
