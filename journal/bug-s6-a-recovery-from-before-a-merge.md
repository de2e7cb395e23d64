# S6: with a bucket, a recovery from a replica that missed a merge leaves its older points unreadable

**This bug is open.**

## How it shows

A replica is down while the others merge a day's blocks and delete the inputs from the bucket. They are then lost. After `recover`, the points that this replica had itself acknowledged are missing from answers, which are marked incomplete.

## The cause

The survivor's list names blocks that are gone. Their points are in the merged block, which only the lost replicas' list names.

## The test

`TestARecoveryFromAReplicaThatMissedAMergeKeepsWhatThatReplicaHad` in `test/cluster`.

## What was tried, and what is planned

`restore --from-bucket` now goes on past the missing blocks, so the points can be brought back. The answers stay marked until an operator has [given up](../docs/storage.md#giving-up-a-lost-block) those blocks. We ran both steps after the test's story, and the answer was then complete, with all 40 points. Dropping them without being asked would make answers complete before the restore. The plan is for the survivor to adopt the merged block, which has not been tried.
