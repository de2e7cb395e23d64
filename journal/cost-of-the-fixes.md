# What the bug fixes cost in speed

On the stand-in, the fixes took the cores from 4.16 to 4.38, dashboard p99 from 28.6 ms to 33.1, and write p99 from 73.7 ms to 74.4. Memory and the median query stayed within their old ranges.
**The fixes were measured together, not one by one,** so these runs cannot say which fix costs what.

## The method

*Before* is `18c2b0d` and *after* is `49dc22a`. Later commits were not measured. In a checkout of each:

    go build -o bin/ ./cmd/...
    bin/tidemark-lab bench --no-cache --warmup 35s --duration 60s

That is [the stand-in](../docs/benchmarks.md#the-load-and-the-method) on six nodes, with the results cache off and no faults. Each commit was driven by its own `tidemark-lab`.
They ran in turns, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else. No run was discarded.
Its host had other tenants: the last column below is how long the machine's cores waited for the host's, summed over the whole run.

## All six runs

Latencies are in milliseconds. They, the cores and the peak memory are those of the steady 60 seconds.

| Run | Code | Dashboard p50 | Dashboard p99 | Slowest panel of 100,000 series | Write p50 | Write p99 | Slowest write | Cores | GiB | Waited for the host |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | before | 3.8 | 28.6 | 69.3 | 42.9 | 73.9 | 89.0 | 4.29 | 7.10 | 96 s |
| 2 | after | 3.9 | 33.1 | 95.8 | 43.6 | 75.1 | 144.3 | 4.46 | 7.17 | 96 s |
| 3 | before | 3.6 | 27.4 | 66.1 | 42.6 | 73.6 | 93.2 | 4.12 | 7.14 | 34 s |
| 4 | after | 3.7 | 29.2 | 72.5 | 43.1 | 74.4 | 185.9 | 4.38 | 7.18 | 19 s |
| 5 | before | 3.6 | 31.9 | 64.8 | 42.8 | 73.7 | 90.3 | 4.16 | 7.18 | 32 s |
| 6 | after | 3.7 | 33.1 | 71.7 | 43.1 | 74.1 | 92.0 | 4.33 | 7.11 | 58 s |

Every run passed. In each, none of 5,012 answers was wrong, all 29 pages came, and none was false.

## Medians and ranges

A difference counts only if the new median lies outside the old range.

| | Before | After | Difference |
|---|---|---|---|
| Dashboard p50, ms | 3.6 (3.6 to 3.8) | 3.7 (3.7 to 3.9) | not counted |
| Dashboard p99, ms | 28.6 (27.4 to 31.9) | 33.1 (29.2 to 33.1) | 16% more |
| Slowest panel of 100,000 series, ms | 66.1 (64.8 to 69.3) | 72.5 (71.7 to 95.8) | 10% more |
| Write p50, ms | 42.8 (42.6 to 42.9) | 43.1 (43.1 to 43.6) | 0.7% more |
| Write p99, ms | 73.7 (73.6 to 73.9) | 74.4 (74.1 to 75.1) | 0.9% more |
| Slowest write, ms | 90.3 (89.0 to 93.2) | 144.3 (92.0 to 185.9) | 60% more |
| Cores | 4.16 (4.12 to 4.29) | 4.38 (4.33 to 4.46) | 5% more |
| Peak memory, GiB | 7.14 (7.10 to 7.18) | 7.17 (7.11 to 7.18) | not counted |

Three runs are few. The two ranges of dashboard p99 overlap, and its rise of 4.5 ms is no larger than the old range is wide, so its size is uncertain. The slowest write is one of about 286,000 in a run.
For the cores and for write p50 and p99, every new run was above every old one.

## The hot paths that the fixes touched

This list comes from the bugs' pages, not from a profile, and other fixes lie between the two commits too.

- **Taking a write.** [X5](bug-x5-decoding-without-a-bound.md) takes one more lock, twice. [K2](bug-k2-good-points-rejected.md) makes two comparisons. [L6](bug-l6-later-tenant.md) makes three small allocations, and adds four bytes or a few more to each batch in the log.
- **Forwarding it.** [Z19](bug-z19-abandoned-write.md) makes a system call, under the forwarder's lock, each time that some of a write's batches are sent. With [L5](bug-l5-late-copies.md), every entry of points takes a lock and reads the term.
- **New series.** With [X1](bug-x1-labels-counted-too-low.md), a leader hashes each label once more.
- **Replication.** [P3](bug-p3-old-disk-forks-the-log.md) adds 9 to 17 bytes to each batch of messages, and an idle node syncs its log about twice a second. [F2](bug-f2-waits-ended-on-a-timer.md) adds fields to ticks, heartbeats, snapshots and outlooks.
- **Blocks.** With [S1](bug-s1-long-labels-in-blocks.md), a tenant's labels or postings of over 16 MiB are written to the disk once more.

## Not measured

These runs had no faults, no overload and no starved start. So they say nothing about the longer waits for pages of F2 and [Q4](bug-q4-pair-pages-for-one-half.md), the connections that [C4](bug-c4-senders-that-ignore-retry-after.md) keeps busy in an overload, P3's waits at a restart, or the case of [C6](bug-c6-starved-start.md).
