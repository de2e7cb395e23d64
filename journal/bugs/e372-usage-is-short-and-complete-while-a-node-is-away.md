# E372: usage is too low, and says that it is complete, while a node is away

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind** wrong answer
- **Takes** an ordinary fault: one node of three is paused.
- **Promise** "`complete`: False if the numbers may be too low. The command then says why, and exits with 3" (docs/usage.md, "By the hour"). "Bill the difference between two complete readings." "The totals and the hours are deleted with their tenant, so take a last reading first."
- **Shown** 4 of 4 runs. Control, with no pause: 0 of 2.

Node 2 acknowledges 20,000 samples, and is paused. `tidemark tenant usage`, with and without `--from`, gives 1,000 of the tenant's 21,000 points, with `complete: true`, no warning and exit code 0. When the node is back, it gives 21,000.

The shortfall is up to 30 s of one node's work. The manual admits such a loss for a crash, in the totals. But here the cluster has just asked that node in vain, and so knows that the figure may be too low.

## The cause

Sure. `Meter.flushAllNodes` (partition/usage/meter.go) throws away each call's error, and `Flush` reports none. `Between` and `Totals` call a tenant complete whenever its first partition answers.

## The same mistake elsewhere

By the code, `costsBetween` also ignores a poll of active series that lacks a partition. Have each of those steps return what it could not reach, and derive `complete` from all of them.

## The fix

A node answers a flush with the partitions that it could not report to. Their tenants are incomplete, and so are all tenants if a node does not answer. A range of hours that are over stays complete, since work counts for the hour in which it is reported.

## The test

`TestUsageIsNotCompleteWhileANodeCannotReport`.

## What it costs

While a node is away and not yet taken for dead, a scrape of `/admin/usage` has no tenant's numbers.
