# D560: a recovery took the head of a fork's other side, and dropped its own unsealed points

Area: Storage, backups and imports

## What went wrong last

Recovery from a newer disk drops its unsealed points if the old disks held the same elections.

## How it showed

Two machines are rolled back, and go on while the third is down. When that returns its replicas halt, and the runbook says to choose a side and recover it. With a bucket, the chosen node then lost the very points for which it was chosen, if it had not sealed them.
[The head's oracle](../one-head-in-the-bucket.md#the-oracle) had an excuse for this history.

## The cause

A log is known by its cuts, and the two sides parted after their last common one. So the survivor's log seemed to end before the head's cut, and its shard was opened from the head.

## The fix

The head records where its log's latest Raft terms began. `recover` declines it if the survivor has another term at the last index that both have committed. The leader then sets it aside, and a restore brings the other side's points.
A replica that goes on while the others are silent leaps in term at random, which is how a fork is noticed at all.

## The tests

`TestARecoveryFromOneSideOfAForkKeepsThatSidesUnsealedPoints` is the runbook's story on real processes. Without the fix it reads 0 of 10 points, in a complete answer.
The oracle has lost its excuse, and also demands that no head of the disk's own log is declined. It held in 2,000 of 2,000 histories, and 3 of those fail without the fix. Each of its logs has a term of its own, so it does not play what is left.

## What is left

Two runs from the same cold copies of all disks may hold the same elections at the same indexes. That is [a limit](../judging-the-storage-limits.md#what-is-settled). A head that d4e525f4 wrote has no terms, and is taken as before until its leader replaces it.

## The marked test

`TestARecoveryKeepsItsPointsThoughAForkHadTheSameTerms` in `internal/shard` shows what is left. A random number in each term would tell the two logs apart. That changes the replicated log, and has not been tried.

Two smaller changes were judged by reading. A random leap in term at every start would change a log's life after some hundreds of restarts, which passes for a recovery. To decline every head that is ahead of the survivor would leave each ordinary recovery without the sealed points until a restore.

## What fixed it

Each replica logs a random [epoch](../open-recoveries.md#epochs) before the first entry that it proposes, and `recover` compares those beside the terms. `TestARecoveryKeepsItsPointsThoughAForkHadTheSameTerms` has lost its mark, and in `TestARestoreGivesEverySealedPointButTheDeletedThroughAnyHistory` all logs hold the same elections.
