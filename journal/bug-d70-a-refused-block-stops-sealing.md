# D70: in a bucket that refuses what is missing, a leader that lacked a block never sealed again

## How it showed

A second reader found it in [random histories](bug-d66-sealing-again-after-a-recovery-deletes-the-next-block.md#how-it-was-attacked). Some buckets answer 403 for an object that is missing. A partition is recovered from a replica that had logged a list and not yet adopted it, and the lost replicas have since merged and deleted one of its new blocks. The leader tried to adopt that list for good, and sealed nothing more. No point was lost.
This was played in one process.

## The cause

A leader goes back to the list that it serves only if the bucket says that it lacks a block of the logged one. It took a refusal for an outage.

## The fix

After a refusal it lists the bucket, and goes back if the listing lacks such a block too. That is safe even if the block is there, since the leader seals again from its own files, under a new ID.

A refusal is still no proof that a block is lost, where points depend on that. By reading, such a bucket does not let a block be given up, and a salvage from a block that is lost too keeps failing, with the bucket's error. That is as it should be for a block that merely may not be read. The operator must let the bucket say what is missing.

## The tests

`TestALogThatHasGoneBackSealsAgainThoughTheBucketRefusesWhatIsMissing` in `internal/shard` fails without the fix. `TestALeaderWaitsForABlockThatIsListedAndMayNotBeRead` fails if a refusal alone is enough.

## What it cost

One listing at each try of a leader whose read of a block is refused.
