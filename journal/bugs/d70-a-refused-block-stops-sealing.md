# D70: in a bucket that refuses what is missing, a leader that lacked a block never sealed again

Area: Storage, backups and imports

**This bug is fixed,** as the last section says. The others describe cluster version 8 and earlier.

## How it showed

A second reader found it in [random histories](d66-sealing-again-after-a-recovery-deletes-the-next-block.md#how-it-was-attacked). Some buckets answer 403 for an object that is missing. A partition is recovered from a replica that had logged a list and not yet adopted it, and the lost replicas have since merged and deleted one of its new blocks. The leader tried to adopt that list for good, and sealed nothing more. No point was lost.
This was played in one process.

## The cause

A leader goes back to the list that it serves only if the bucket says that it lacks a block of the logged one. It took a refusal for an outage.

## The fix

After a refusal it lists the bucket, and goes back if the listing lacks such a block too. It then seals again from its own files, under a new ID. Since [D76](d76-going-back-from-a-refused-block.md), it does so only if the bucket refuses what is missing, and since [D78](d78-going-back-to-blocks-that-a-stale-leader-deletes.md) only if the logged list has replaced none of its blocks.

A refusal is still no proof that a block is lost, where points depend on that. By reading, such a bucket does not let a block be given up, and a salvage from a block that is lost too keeps failing, with the bucket's error. That is as it should be for a block that merely may not be read. The operator must let the bucket say what is missing.

## What is left

If the logged list has replaced a served block, as a merge does, the leader still waits for good. Going back there caused D76 and D78. To copy the replaced blocks under new names first was not built. `TestALeaderGoesBackFromALostMergedBlockThoughTheBucketRefusesWhatIsMissing` is marked as failing.

## The tests

`TestALogThatHasGoneBackSealsAgainThoughTheBucketRefusesWhatIsMissing` in `internal/shard` fails without the fix. `TestALeaderWaitsForABlockThatIsListedAndMayNotBeRead` fails if a refusal alone is enough.

## What it cost

One listing at each try of a leader whose read of a block is refused.

## How it was attacked

A second reader combined a refusal with a listing that lags, and broke the fix twice. In [D76](d76-going-back-from-a-refused-block.md) the leader dropped the only block with some points from its list, and in [D77](d77-a-refusal-hides-other-blocks.md) it passed over blocks that were there. Both are fixed. Another reader then found [D78](d78-going-back-to-blocks-that-a-stale-leader-deletes.md), in which a stale leader deletes the blocks just after they have been read.
The fix also has `ConfirmUpload` keep the bucket's error as a cause. By reading, that makes no failure count as a missing block or as damage to the replica's own files, and only an error's text goes to another node.

## How it was closed

A leader no longer guesses what a refusal means. Before it writes [the head](../one-head-in-the-bucket.md), a node checks that the bucket says what is missing. If not, it seals nothing and logs the cause, and goes on once that is mended. A partition behaves as before until the upgrade to cluster version 9 is finalized, and it has made its first head.

The tests are `TestNothingIsSealedIntoABucketThatRefusesWhatIsMissingUntilItIsMended` and `TestALeaderThatNeverSawALostBlockBuildsItAgain`.
