# D18: blocks from before a leader went back stayed in the bucket, deleted points and all

Area: Storage, backups and imports

## How it showed

A leader went back to its own list, because the bucket lacked a block of the latest one. The blocks from before that were never deleted from the bucket, even once their points had been deleted or had expired. The last list from before stayed too, so by reading, a restore from the bucket brought back the deleted series.

## The cause

The fix of [S10](s10-dropped-on-the-leaders-word.md) gives the list a new ID, and garbage was collected only under the present one. Keeping the ID would let the leader delete blocks for which the other replicas have dropped their files.

## The fix

The new list names its predecessors: each earlier ID, with its last version and how far that had sealed and purged. Their objects become garbage when three things hold.

- The list has sealed and purged as far as each of them, so that every replica may adopt it.
- The bucket has all of the list's own blocks.
- The bucket has nothing of a later version under any of those IDs. That would show that this log is an old copy, and those objects may be all that is left of the original's points.

A predecessor is forgotten once nothing of it is left. A leader that changes the ID because its log has gone back, as in a recovery, names none.

Garbage is deleted a minute after it is listed, and a leader may go back to it in that minute. That was so before, but now the blocks that had replaced it go too. So each deletion first looks at the logged list and the served one.

## The tests

`TestABlockFromBeforeALeaderWentBackLeavesTheBucketOnceItsPointsAreDeleted` in `shard` is the first case. It failed without the fix, and passes. The four tests after it check what must stay, and that the list does not grow. The three about what must stay fail when their guards are taken out.

## What it cost

A new field in the list, from cluster version 4. What a leader left behind before that version stays in the bucket.

## What failed first

Nothing.

## How it was attacked

A second reader saw the first case fail without the predecessors. They had the simulation of three replicas lose new blocks while leaders changed and went back, with garbage deleted at once, for 500 seeds. No point was lost. Nor was one in 120 seeds in which one of the leaders had another bucket. Objects were left behind in two ways, [D24](d24-blocks-of-a-first-list-that-failed.md) and [D25](d25-salvage-forgets-the-predecessors.md). Some also stayed under earlier IDs in one seed. By reading, a leader that is far behind can upload under an ID that has been forgotten.
