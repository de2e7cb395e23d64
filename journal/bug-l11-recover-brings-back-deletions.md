# L11: `recover` brings back what was deleted while the surviving replica was down

**This bug is open.**

## How it shows

A replica is down while series or a tenant are deleted, and the other two are then lost. After `recover` the series are back, and a later tenant of the name reads the earlier one's points and dashboards. It was also found as P15.

## The cause

A deletion is only in the partitions' logs, and nothing repeats one that was complete.

## The test

`TestRecoverBringsBackNothingThatWasDeleted` in `test/cluster`.

## What was tried, and what is planned

The catalog could remember each deletion until all replicas have it, and `recover` repeat those that the kept replica lacks.
