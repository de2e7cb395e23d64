# D63: a recovered partition did not salvage blocks that a lagging listing still showed

Area: Storage, backups and imports

## How it showed

We found it while fixing [D61](d61-a-stale-leader-sets-the-pointer-back.md). A partition goes on from an old replica, whose blocks the lost replicas had merged and deleted. The listing lags, and `latest` names the later list. The leader took a new ID and salvaged nothing, so answers that needed those blocks stayed marked for good. Only a restore brought their points back.
This was played in one process, and has not been seen on real nodes.

## The cause

A listing that lags also shows what has been deleted. The leader took its blocks to be there, at the one moment when it could have salvaged them.

## The fix

A leader that has found a later list reads the last byte of each of its blocks before it takes a new ID. If a read fails, it takes that block and the rest for missing, which at worst salvages one that was there.

## The tests

`TestALogThatHasGoneBackSalvagesBlocksThatTheListingStillShows` in `internal/shard` fails without the fix.

## What it cost

One small read for each block, when a leader finds a later list of its own ID. That follows a recovery, and happens to a leader that has lost its place and does not know it yet.

## How it was attacked

A second reader saw the test fail without the fix, and found the same bug where the replica had yet to adopt its last list. That is [D67](d67-sealing-again-after-a-recovery-salvages-nothing.md).
