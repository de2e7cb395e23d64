# U100: a tenant that a recovery had forgotten answered empty and complete

Area: Joining, replacing and recovering

## How it showed

A tenant first wrote while the survivor was down. After a recovery without a bucket, on real processes at 9bd76629, it had 0 of 100 points in a complete answer.

## The cause

Only partitions remembered a recovery, and a query of an unknown tenant asks no partition.

## What fixed it

[A recovery is a state with an end](../open-recoveries.md). The catalog keeps the time at which it went back, and that marks every name. `TestATenantThatARecoveryHasForgottenGetsMarkedAnswers` plays it.
