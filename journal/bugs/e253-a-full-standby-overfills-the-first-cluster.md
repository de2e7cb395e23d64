# E253: a standby without room for a burst takes the first cluster's node far past `--memory`

Area: Joining, replacing and recovering

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** crash or hang (memory past the limit)
- **Takes:** plain use: a burst within the default limits, and a standby with less memory
- **Promise:** "The first cluster never waits for a standby", and "The two may differ in nodes and partitions" (docs/regions.md). "No tenant can take a node over its `--memory`" (L6).

A node of 1 GiB is followed by one of 256 MiB. A tenant writes two samples each of a million new series. The first cluster takes them, and holds about 500 MiB. The standby rightly refuses them for memory.

After the burst has ended, the **first** cluster's node grows by about 11 MiB a second: to between 1,760 and 2,004 MiB when we stopped. It was not run under a hard limit.

## The cause

A heap profile showed it: 98% of 1,422 MB was under `regions.(*Source).read`.

The tap overflows, so the standby falls back on `peer.copy` in `internal/regions/points.go`. When a page is refused, it abandons that reading and begins another. Nothing tells the first cluster, which keeps each one for `2*copyTimeout`, and up to `mostReadings` (16) at once. That bound assumes two pages for each. But each holds a `shard.Set` of all the tenant's series, since `Source.readSelection` in `replicas.go` selects with no `Room` or `Reserve`.

## The fix

A reading selects a slice of the series at a time, whose memory it takes from the node's budget for queries. A standby that gives a reading up says so, and waits up to 30 s before it tries again. See [Copying beside the rounds](../copying-beside-the-rounds.md).

## The tests

`TestSlicesHaveEverySeriesOnceAndFitTheirRoom` and `TestATenantThatDoesNotFitHoldsUpNoOtherAtAStandby`. No test in CI measures the process's memory.
