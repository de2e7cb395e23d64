# L11: `recover` brings back what was deleted while the surviving replica was down

**This bug is open.**

## How it shows

A replica is down while series or a tenant are deleted, and the other two are then lost. After `recover` the series are back, and a later tenant of the name read the earlier one's points and dashboards. It was also found as P15. **The part about tenants is fixed,** and that about series is not.

## The cause

A deletion is only in the partitions' logs, and nothing repeats one that was complete.

## The test

`TestRecoverBringsBackNoDeletedSeries` in `test/cluster`. `TestRecoverGivesALaterTenantNothingOfTheDeletedOne` has the part that is fixed, and its assertions were seen to fail before.

## What was tried, and what is planned

The survivors' reports now list the tenants' deletions that they know of. `recover` appends those that the kept replica's node has not seen finished to its log, so they are applied before anything is read. That misses a replica which lagged throughout a deletion while its node followed the catalog. No second reader has attacked it yet.

Nothing outside the partitions records a deletion of series. The plan is for the catalog to keep each, with its index in each partition's log, until all replicas have it. That has not been tried. It cannot help where no survivor ran at the time, as in a cluster of three.
