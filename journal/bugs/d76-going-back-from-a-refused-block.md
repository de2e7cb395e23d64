# D76: a leader went back to deleted blocks from one that it merely might not read

Area: Storage, backups and imports

It was caused by the fix of [D70](d70-a-refused-block-stops-sealing.md), and was never released.

## How it showed

A second reader found it while attacking that fix. A leader merges two blocks and deletes them. The next leader has yet to adopt that list. The bucket refuses it the merged block for a while, and the listing lags: it shows the two deleted blocks, and not the merged one.
That leader went back to the two deleted blocks, under a new ID. Its list then no longer named the only block with their points, even once the bucket was well. No recovery is needed for this. It was played in one process.

## The cause

A refusal and a listing that lacks the block were taken for its loss, in any bucket. Going back was thought safe, since the leader seals again from its own files. But it has no files of blocks that it served before a merge, and it believed the listing that those were still there.

## The fix

A refusal counts only in a bucket that also refuses a name which no object has. Even there the leader waits, as before D70, if the logged list has replaced one of its blocks. At first it went back if it could still read those, which was [D78](d78-going-back-to-blocks-that-a-stale-leader-deletes.md).

## The tests

`TestALeaderDoesNotGoBackToDeletedBlocksFromOneThatItMayNotRead` and `TestALeaderWaitsForARefusedBlockIfTheBucketSaysWhatIsMissing` in `internal/shard` fail without the fix. The first also fails with only its first half.

## What it cost

A few more reads at each try of a leader whose read of a block is refused.

## How it was attacked

A second reader saw both tests fail without the fix. They then let the former leader's deletions land just after the new one had read the blocks, and the list again dropped the only block with the points. That is [D78](d78-going-back-to-blocks-that-a-stale-leader-deletes.md).
