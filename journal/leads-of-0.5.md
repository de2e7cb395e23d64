# Leads of the outside checks of 0.5

Date: 2027-01-10. Kind: record. Status: current.

Area: Checking the fixes

Three outside checks tried to break f5a61808 (release 0.5.0): one by [a record of clients' requests](outside-check-of-0.5.md), one in the core, and one in the clients and tools. Their finds are the bugs [G100](bugs/g100-a-returning-node-rejects-series-of-an-empty-tenant.md) to [G105](bugs/g105-repeated-short-outages-hold-alerts-without-end.md), [G120](bugs/g120-a-deleted-series-stays-listed-at-a-follower.md) to [G122](bugs/g122-a-query-fills-the-disks-and-stops-all-writes.md) and [G140](bugs/g140-a-rule-moved-from-a-pair-hides-its-new-samples.md) to [G150](bugs/g150-a-moved-record-of-deltas-counts-twice.md).
This page has what they suspected and had no time to show, and what held. A lead is not a known bug. All are about f5a61808, and the fixes of 0.6.0 may have ended some.

## The record of requests

The runs are named as [in that record](outside-check-of-0.5.md#runs).

- **`confirm_seconds` and `patience_seconds` are not bound** (`boundBy`), as the lateness is. A leader that is split from the catalog should page falsely by the old value after a 200. By reading.
- **A sender that is away for over ten minutes across a change of naming** ends no former series, so its backlog should double sums for five minutes and page. [G104](bugs/g104-a-change-of-naming-rejects-running-series.md)'s 503 under `max_series` leads there by itself. By reading.
- **`rejected_metrics` and a change of naming** should reject all of that metric's running series. By reading.
- **[G102](bugs/g102-a-removed-retention-rule-deletes-later-writes.md) against a restore:** a deletion that has begun also ignores `restoring=true`. By reading.
- **[G100](bugs/g100-a-returning-node-rejects-series-of-an-empty-tenant.md) without a deletion:** series that went idle or were dropped while a node was down. Also a large tenant, whose replay takes long, and a plain rolling restart, which overshot once in p1 and not in one scripted try.
- **New tenants under repeated faults:** a true `sig > 5` had not paged after 420 s in d2. It may be [G105](bugs/g105-repeated-short-outages-hold-alerts-without-end.md), or a further cause.
- **r2 (seed 710907):** rules of 2 s were at 131 s of 720 after 300 s of calm, and writes got 503. The disk was slow. Repeat it on a quiet machine. There, too, a deleted group's alert ended 2.5 s before the deletion began, and its resolution was repeated for ten minutes.
- **p1 (seed 710202):** one lost page, one muted page and five inhibited pages at the pager were not traced to their known bugs.
- **A later tenant of a deleted name keeps its partitions,** and `partitions=2` then gets 400. The code means that; docs/deleting.md says that its settings are deleted.
- **`stored_bytes` is 0 or 4,300, both complete,** depending on the replica that answers.
- Not tried: lifting settings through `_default`, two changes of naming within ten minutes, and the 36 promises that the record lists as not checked.

## The core

### Leads

- **[G121](bugs/g121-a-long-read-fetches-from-the-bucket-without-end.md) in other places.** `searchIndexes` restarts a block's index at each miss, so an index larger than the cache should never be searched. `ReadBack` and long rules share `readSeries`. By reading.
- **[G120](bugs/g120-a-deleted-series-stays-listed-at-a-follower.md) without backups.** Snapshots for memory during a large import, or for refilling a node, should do the same. Not run.
- **[G122](bugs/g122-a-query-fills-the-disks-and-stops-all-writes.md):** whether the disks ever recover unaided was watched for only 45 s. A seal's or a merge's temporary blocks may take the headroom too. Not run.
- **A list of forgotten series is cut by the retention of its time** (`findForgotten`, shard/byid.go), and is kept until the next Forget. Just after a raise of `retention_days`, a second value for an imported series may get 204 while the first stays. By reading.
- **A write that meets a stale layout is sent again whole** (`storePoints`). Deltas that were stored the first time may then count as repeats, with a false `rejected:`. By reading.
- **The balancer weighs partitions by series, averaged over 30 minutes, and never asks whether a replica fits.** A drain or a rebuild should take a node past `--memory`. Not run.
- **A neighbour's deletions against a slow screening** (`AfterCut`): 64 deletions in 15 s slowed late writes of 200,000 samples from 0.3 s to 1.8 s at worst, and refused none. Screenings of several seconds were not tried.
- `changes` of histograms with adjacent spans was not run.

### What held

- An earlier outside checker of the core ran for 10 minutes, with a bucket, downsampling and 32 faults: 442,000 acknowledged points, no violation.
- A model of OTLP deltas (numbers and histograms, several streams, retries, backfill, three days) and exemplars, with default timing: 2.4 million steps, 380 deletions, and reshardings, under kills, pauses and wipes. Also while nodes changed roles and zones, swapped addresses, or did so beside a wiped disk.
- About 240 expressions, 2,276 answers: a tenant that was resharded twice on five nodes, also through overlapping `extra_filters[]`, against one that was not.
- Streamed remote read through a real Prometheus, with 14 kinds of change in histograms: 47,000 values. Fused delta histograms against the engine: 17,600.
- With 512 partitions, another node was killed just as `drain` returned, a wiped node was ready, or `status` of a grown node exited with 0. All answers were whole.
- Deleted labels, exemplars and metadata left all disks and the bucket within five minutes.
- 300,000 series on a node of 256 MiB stayed within it, and were never refused, while a neighbour deleted without pause.

Not Tidemark's: Prometheus's client fails on a series of over 1 MiB in a streamed read, also from another Prometheus.

## Clients, connectors and tools

### What held

- Four real Prometheus servers (remote write 1 and 2, XOR2, start times, custom buckets, type labels, a restart): live writes, the import of each folder and by remote read, and both on top of the live data, had Prometheus's samples. Only -0 differed, which is 0 by remote write.
- 1,054 series with odd labels, mixed floats, histograms, stale markers and replica labels: export, import, Prometheus on the export, and Prometheus's remote read all gave Tidemark's answers. Remote read takes extreme time bounds.
- 158 full, incremental and one-tenant backups and exports of three nodes under kills, pauses, wiped disks and reshardings: each had every sample and delta acknowledged before it. Four more exports exited with 1 (three seen: their node was down).
- Replay against the live ruler, with `query_offset` and external labels: 27 alerts had the same firings. About 60 recording rules had the same samples; the rest met the limit of 64 deletions.
- An import of ended series takes no room from `max_series`, budgets or `max_new_series_per_second`. A stale marker gives way in either order. An import over other deltas is refused or counts once.
- 600 random pairs with equal intervals: no range lacked a stretch, but for the first lead.

### Leads

- A pair's series that returns in one replica for two scrapes was in `x[2h]`, and not in `max_over_time(x[2h])`. Seen once; it may be within the manual.
- An OTLP stream with an empty attribute mixes with the one without it, with 400 but no `rejected:` (in [G144](bugs/g144-two-processes-with-one-resource-mix-unnoticed.md)). Seen once.
- `rules apply` and at once `replay --record` leaves ended series unmarked (in [G146](bugs/g146-a-replay-leaves-deltas-out-at-a-seam.md)). Seen once.
- A single node whose `--join` is only its own address had founded a cluster by itself, so `init --from` exited with 3. The manual says that a restored cluster may have any size. Seen once.
- When Prometheus drops a moved rule, its stale marker should end Tidemark's series for up to an interval, and stale markers are not confirmed. By reading.
- [G140](bugs/g140-a-rule-moved-from-a-pair-hides-its-new-samples.md) should also hold for `ALERTS` that move from a pair. By reading.
- After an outage or a restore of over 25 minutes, the running series of a metric under `tenant reject METRIC` count as new, and are lost. By reading.
- `export` may never split a too large part by a label with several values, if both halves of its pattern match. By reading.
- A resumed export skips a part that was copied just after its end, before its late samples came. By reading.
- An incremental backup only opens the earlier archives, so one that was cut short is relied on until a restore. By reading.

### Not tried

`recover` and restores from a bucket (read only), a real vmagent or Collector, gRPC, Influx beyond reading, and real Thanos or Mimir blocks.
