# D18: blocks from before a leader went back stay in the bucket, deleted points and all

**This bug is open.**

## How it shows

A leader goes back to its own list, because the bucket lacks a block of the latest one. The blocks from before that are never deleted from the bucket, even once their points have been deleted or have expired. By reading, a restore from the bucket then brings back the series that were deleted, as it does after a recovery.

## The cause

The fix of [S10](bug-s10-dropped-on-the-leaders-word.md) gives the list a new ID, and garbage is collected only under the present one.

## The test

`TestABlockFromBeforeALeaderWentBackLeavesTheBucketOnceItsPointsAreDeleted` in `shard`.

## What was tried

Nothing was written. Keeping the ID would let the leader delete blocks for which the other replicas have dropped their files. A list needs to name the IDs that it continues, so that their objects can be collected once it has sealed as far as they had.
