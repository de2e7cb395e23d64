# Z22: a later tenant lost its history after a recovery that forgot the earlier one's deletion

Area: Old copies of the catalog, and late calls

[Z18](z18-forgotten-deletion.md)'s fix left this.

## How it showed

A tenant was deleted. A later one of its name got a retention of 400 days, and points that were 100 days old. `tidemark recover` went on from a catalog that was older than the deletion. Seconds after the start the points were gone, and setting the retention again did not bring them back.

## The cause

The name got a tenant with the default settings, and so a retention of 15 days.

## The fix

That tenant gets the longest retention, until an operator sets another. `recover` says so. It needs no cluster version.

## The test

`TestALaterTenantKeepsItsHistoryThroughARecoveryThatForgetsItsRetention`, on real processes, is the first case. It fails without the fix.

## What it cost

Until then the tenant's points do not expire, and those that had expired and are still on the disks are shown.

## What failed first

Nothing.

## How it was attacked

A second reader took the longest retention out again, and saw the test of the recovery's plan fail. The rest was only read, and nothing was found.
