# E253: a standby without room for a burst takes the first cluster's node far past `--memory`

Area: Joining, replacing and recovering

Harm: Crashes and hangs

Cause: Recovery and standbys

**This bug is open.**

## Known issue

A standby without room for a burst takes the first cluster's node far past `--memory`. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** crash or hang (memory past the limit)
- **Takes:** plain use: a burst within the default limits, and a standby with less memory
- **Promise:** "The first cluster never waits for a standby", and "The two may differ in nodes and partitions" (docs/regions.md). "No tenant can take a node over its `--memory`" (L6).
- **Shown:** 3 of 3 runs in which the burst overflowed the tap; not with half the samples. The control, with equal nodes, stayed under 430 MiB.

A node of 1 GiB is followed by one of 256 MiB. A tenant writes two samples each of a million new series. The first cluster takes them, and holds about 500 MiB. The standby rightly refuses them for memory.

After the burst has ended, the **first** cluster's node grows by about 11 MiB a second: to between 1,760 and 2,004 MiB when we stopped. It was not run under a hard limit.

## The cause

Sure, from a heap profile: 98% of 1,422 MB was under `regions.(*Source).read`.

The tap overflows, so the standby falls back on `peer.copy` in `internal/regions/points.go`. When a page is refused, it abandons that reading and begins another. Nothing tells the first cluster, which keeps each one for `2*copyTimeout`, and up to `mostReadings` (16) at once. That bound assumes two pages for each. But each holds a `shard.Set` of all the tenant's series, since `Source.readSelection` in `replicas.go` selects with no `Room` or `Reserve`.

## The same mistake elsewhere

E254 is one such reading alone. A flapping link should abandon readings likewise. Make a budget a required part of `shard.Selection`, and let a new reading of one standby's share and partition replace the last.
