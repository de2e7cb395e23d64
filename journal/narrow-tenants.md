# How many partitions should a tenant have?

Date: 2027-01-10. Status: current.

Area: Tenants, strangers and overload

**Problem.** A read waits for a majority of each of its tenant's partitions. Every tenant had eight or more, so [with a zone dark](where-the-time-goes-again.md) a dashboard waited for the slowest of 11 nodes on average,
and its p99 was 413 ms. A tenant of one host also had 24 records in the watermarks, and each of its reports went to up to 24 nodes.

**Decision.** A tenant starts on one partition, and has one for each 2 million of a raised `max_series`. It widens by the [fences](widening.md) that were there.

**Invariant.** A point's partition follows from its series and its timestamp, and never changes once the point may have been stored. Only the first width is new, and it is an entry's effect, so it changes with cluster version 11.

## The widths

We placed Harborlight's 30,000 tenants on 512 partitions and 24 nodes in three zones, with the real planner and random layouts, for 20 seeds. These are medians, **from a model and not from running nodes**.
Dashboards are drawn half by tenant and half by host, as the benchmark's are. A *bundle* is some partitions that are placed together, and that a tenant fills before it takes another's.

| At least; one for each so much of `max_series` | Dashboards on one set of replicas | Nodes that they meet with a zone dark | The largest tenant's | Fullest node, as placed | Once balanced | Most led | Copied for that |
|---|---|---|---|---|---|---|---|
| 8; 1M, as before | 0% | 11.4 | 16 | 1.18 | 1.05 | 1.08 | 3% |
| 1; 1M | 74% | 4.8 | 16 | 1.19 | 1.04 | 1.08 | 4% |
| **1; 2M** | **74%** | **4.4** | 16 | 1.29 | 1.05 | 1.10 | 7% |
| 1; 4M | 77% | 3.8 | 14 | 1.36 | 1.05 | 1.13 | 10% |
| 1; 2M, in bundles of 2 | 77% | 3.8 | 14 | 1.49 | 1.05 | 1.24 | 14% |
| 1; 2M, in bundles of 4 | 81% | 3.0 | 10 | 1.51 | 1.05 | 1.51 | 15% |
| The same, but moved one by one | 78% | 3.7 | 13 | 1.51 | 1.04 | 1.14 | 14% |
| 1; 2M, in bundles of 8 | 86% | 2.5 | 6 | 1.64 | 1.17 | 2.10 | 21% |

In the chosen row 97% of the rules meet one set.

**We had meant to widen within one set of replicas first, and did not build it.** Nearly all of the gain comes from the first partition holding 2 million series. Bundles add 7 points, copy twice as much, and lose most of that if the balancer may part them.
A tenant's partitions could be chosen by their nodes' load, which would copy nothing. But a recovery finds a forgotten tenant's partitions by its name alone, and could then not.

**What this cannot do.** A tenth of the benchmark's dashboards are the largest tenant's, whose 30 million series fit on no one set. They still meet all nodes, and so decide the p99.

## When it widens

The old rule would have spread a burst of 2 million series over 64 partitions for good, after six minutes. So within the default limit a tenant now waits at least 48 minutes, by when a burst's series are idle.
One partition has no room to wait in, though. A narrow tenant that passes the default limit, or whose nodes run short of memory while others have room, is widened at the next poll.

## What had relied on eight partitions

- **That most tenants have stopped** was judged by each node from its own replicas, which used to know nearly all tenants. With three tenants on seven nodes, a cut then paged falsely in four seeds of six, for some minutes on main.
  Leaders now count in their acks, and intakes pass on the verdict (`heartbeat/turnout.go`).
- **A rule that is too large for a node** is read a few partitions at a time, which one partition does not allow. What that saves is 64 bytes for each selected series, or 128 MB at the default limit. We left it.
- **`max_alert_state_bytes`** is for each partition, and a tenant's rule groups now share one, and its leader.

## Results

One build ran twice side by side, on five cores each of a busy machine, with tenants that started on eight partitions and on one. The largest had 600,000 series. These are three such pairs.

    tidemark-lab bench --probes --scale 0.6 --tenants 3000 --qps 50 --rules 40000 --interval 16800ms --fill 2m --duration 30s --incidents 0

| | Eight | One |
|---|---|---|
| Cores | 2.36, 2.51, 2.28 | **2.04, 2.25, 1.95** |
| GiB | 4.47, 5.80, 4.08 | 3.93, 4.09, 3.93 |
| A host's panels, p99, ms | 16, 19, 16 | 12, 15, 12 |
| A service's | 22, 25, 21 | 15, 17, 17 |
| A tenant's | 52, 51, 55 | **82, 291, 57** |
| The largest, typical | 38, 52, 32 | **67, 112, 59** |
| All dashboards, p99 | 35, 38, 29 | **39, 41, 36** |

**A large panel takes about twice as long,** presumably because one node reads all that several did, so the p99 of all is worse here. We have not traced the second pair's 291 ms.
A large scan could be cut by series between its partition's three replicas, which is not built.

The rest are single runs of six nodes on ten cores of a busy machine, so trust only the larger differences. The largest tenant has a million series.

    tidemark-lab bench --probes --scale 1 --qps 50 --rules 13333 --interval 16800ms --fill 2m --incidents 0 --scenario burst,reshard

| | c8a3432e | Narrow |
|---|---|---|
| Cores; GiB | 3.83; 4.34 | 2.77; 4.26 |
| Dashboards, typical and p99, ms | 5.1, 26 | 3.5, 26 |
| The largest panels, typical, ms | 59 | 85 |
| The fill, million points a second | 4.0 | 3.4 |
| In the burst: dashboards' p99, and writes', ms | 93, 182 | 51, 110 |
| The burst's series that were let in | 724,000 | 1,104,000 |

The burst still doubles the p99 of its neighbours, where the aim is 1.5 times.
Widening the largest tenant from one partition to four refused no write, and windows stayed 16.7 s late. Dashboards' p99 was 107 ms meanwhile, and the largest panels took 0.8 s, since a window across a widening is evaluated from its points.

Our first try had both builds on four cores each, which they filled even in health. There the widening tipped both into an overload that did not end. So it refuses no write only while there are cores to make the series again: it took about one and a half more.

## Tests

Most tests have a few series and mean to cover many partitions. Their clusters are founded so that tenants start on eight, which only a build with the fault endpoint allows. The simulation already gave its tenants one partition or two, and widened them under faults.
`tidemark-lab verify` gives its tenants four or more, and has a new scenario, `widening`, in which they start on one.
