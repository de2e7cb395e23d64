# P31: `verify --items` failed a restore that rightly left out expired points

Area: Checking the fixes

This was a bug of the checker, and not of the server.

## How it showed

With `--items`, the fault `backup` and seed 320101, a run at 2c0a3b42 ended with `no-recovery`: `tidemark restore` had exited with 3, and left out 53 points of the tenant `verify-expiring`. The restored cluster was then never read.

## The cause

That tenant's points pass their retention three minutes after they are sent, on purpose. Some had done so between the backup and the restore, which [says so and exits with 3](../../docs/backup.md). No run in CI has both `--items` and a backup.

## The fix

`verify` first gives that one tenant a longer retention in the new cluster, as the documents advise. The restore must still exit with 0.

## The tests

The run above failed without the fix, and [the same seed held with it](../promise-check-at-version-4.md). There is no test in CI, since the points take three minutes to expire.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

A second reader [agrees with the change](../changed-fault-tests.md#a-restore-of-points-that-expire-on-purpose), by reading.
