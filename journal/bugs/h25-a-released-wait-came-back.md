# H25: a wait came back an hour after its release

Area: Late data

## How it showed

In the simulation, a tenant's hosts died together with some health checks, and an operator released it. An hour later its watermark stood still again, so its alerts about missing data waited.

## The cause

The observers go on reporting the wait of [H19](h19-a-tenant-that-feigns-an-outage.md), and count on the partitions to ignore it. A partition forgot a release after an hour.

## The fix

A partition keeps each tenant's last release for good.

## The test

`TestAReleaseEndsTheWaitForATenantThatStoppedWithHealthChecks` now goes on through a restart and 65 minutes. It failed before the fix, and passes now. [One unit test](../changed-fault-tests.md#a-release-is-not-forgotten) was changed.

## What it cost

A name and a time in a partition's snapshots, for each tenant that has ever been released. It needs cluster version 4. A partition that the tenant gets after the release does not know of it, so after an observer's restart the tenant must be released again.

## What failed first

Nothing.

## How it was attacked

A second reader made [the changed test](../changed-fault-tests.md#a-release-is-not-forgotten) stricter, and saw it fail without the fix. By reading, a release that is kept voids only what began before it, and a clock that is set back clears it.
