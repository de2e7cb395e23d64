# D60: a recovered partition that has left its ID in doubt salvages nothing

**This bug is open.** It was left by the fix of [P63](bug-p63-an-unreadable-pointer-stops-sealing.md).

## How it shows

A partition goes on from an old replica, whose blocks the lost replicas had merged and deleted. The listing lags, and the object `latest` cannot be read, both for a minute or two. The leader gives the list a new ID, and that list still names the deleted blocks, also once the listing has caught up.
Answers that need them are marked incomplete. Their points stay in the later blocks, from which a restore brings them back. This was played in one process, and has not been seen on real nodes.

## The cause

Points are salvaged from a later list only as the list gets its new ID, since until then the numbers of series and tenants mean the same in both. At that moment the leader could not find the later list.

## The test

`TestALogThatHasGoneBackSalvagesItsBlocksThoughThePointerCanNeverBeReadAndTheListingLags` in `internal/shard` is marked as expected to fail.

## What could be tried

Nothing has been built. The leader could keep its ID while the bucket lacks one of its blocks, but a block that is really lost would then bring P63 back. A doubted predecessor could record its highest serial number and its tenants, so that the points could be salvaged later.
