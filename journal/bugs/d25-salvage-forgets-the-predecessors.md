# D25: after two leaders had gone back, the earlier blocks stayed in the bucket

Area: Storage, backups and imports

## How it showed

The fixes of [D18](d18-blocks-from-before-going-back.md) and S6 met. One leader went back to its own list. The next had sealed further, but had missed a merge, so it copied its points out of the merged block. That block then stayed in the bucket, even once its tenant had been deleted.

## The cause

The copy always published a list without predecessors. That is right after a recovery, where the later blocks have points that only a restore brings back. Here the log had not gone back.

## The fix

The list gets the predecessors that it would have had without the copy.

## The tests

`TestAMergedBlockFromBeforeTwoLeadersWentBackLeavesTheBucketOnceItsPointsAreDeleted` in `shard` failed without the fix, and passes.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

A second reader saw the test fail without the fix. They had the log refuse the first attempt at the copy, whose uploads then stayed in the bucket. That is part of [D29](d29-uploads-under-an-unknown-id.md).
