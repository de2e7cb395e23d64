# What a panel waits for

Date: 2027-01-01. Status: current, but the loop in AVX2 [has been replaced](vector-kernels.md).

**Problem.** With ingest on two thirds of the cores, [100,000 series took up to 0.9 s](dashboards-under-load.md#where-it-ended). Panels of 1,000 to 10,000 series set the stand-in's p99, and were slow for their size.

## How it was measured

Other work kept some twenty of the machine's 32 cores busy, and one run differed from the next by more than most changes did. So a throw-away build **changed its policy every three seconds**, by the wall clock, in a rotation
that does not keep step with the scrapes. The benchmark wrote out every query with its `stats`, and we grouped them by the policy under which they began. A long query spans two policies, so their differences are understated.

    tidemark-lab bench --scale 0.8 --cpus 0-4 --no-cache --qps 120 --mix host=600,service=290,tenant=100,largest=5 --duration 190s

That is six nodes with an hour of history on five cores, of which they use 3.4 to 4.1. The largest panel reads 80,000 series. Each policy had about 2,500 panels of one host, 400 of a tenant, and **only 15 to 30 of the largest**. Times are in milliseconds.
We took profiles but no execution trace, since the waits turned out to be in the kernel, where Go's trace does not look.

## Where the time went

- **Not in the scheduler's queues.** `stats` showed a tenant's panel `queued` for longer than it was `busy`, and we suspected pacing. A log of every turn that had to wait showed none that was paced, and too few waits to explain it. The rest is most likely the kernel's queue, which a thread joins when it reads its own processor time.
- **Behind the threads of a large panel.** Each node gave it all its cores but one, so 24 threads ran on five cores. One host's panel took 16 at the median while one ran, and 5 otherwise.
- **In hedges.** On a saturated machine every node is silent for 8 ms now and then. A quarter of the tenant's panels were hedged, some three deep, which did their work again when cores were shortest.
- **On too few nodes.** A read under 100 ms went only to the replicas that answered the probe first, so one node often had four or five of eight partitions.
- **On too many.** One host's panel usually has a shape that the node has not seen for that tenant, so it was taken for a large one and spread as widely as possible.

**Queries do not go before applying or snapshots**, which take no turns. They go before rules. Applying was 11% of a node's time, and the wait for a replica to catch up was under 1 ms at p99 for small panels, so we left that.

## Fewer threads, fewer hedges

Each row adds to the one above, except the last.

| | One host, p99 | The same, while the largest runs | A tenant, p50 and p90 | The largest, p50 and p90 | Writes, p99 |
|---|---|---|---|---|---|
| As it was | 58 | 129 | 27, 83 | 396, 1,047 | 151 |
| A silent node is hedged only once half of the other calls have ended, and a new panel of one host counts as small | 67 | 101 | 34, 119 | 467, 1,374 | 238 |
| A job starts as many workers as there are free cores, and at least a quarter | 40 | 48 | 33, 102 | 612, 1,075 | 116 |
| **A read of 8 ms or more uses all replicas that keep up** (079d58c) | **28** | **34** | **26, 67** | **403, 590** | **104** |
| The third row, without [giving way](dashboards-under-load.md#giving-way) | 53 | 92 | 34, 103 | 459, 704 | 143 |

The second row had twice as many of the largest panels as the first, by chance, and shows no gain in time. It made half as many hedges while those ran, and nearly none otherwise, and took one host's panel from 3.8 calls to 2.6. It also left one rule for hedges where there were two.
The fourth row removed a threshold. Its price is that a node which really freezes during a call is hedged only once the others have answered.

A second run, with cheaper ingest and a quieter machine, showed less in health and more under one fault:

| p99, old and new | One host | A service | A tenant | All |
|---|---|---|---|---|
| Healthy | 32, 26 | 42, 29 | 172, 139 | 94, 75 |
| A node frozen for 300 ms of each second | 38, 39 | 45, 51 | **214, 409** | **100, 246** |
| A node that runs for 5 ms of every 50 | 134, 50 | 182, 79 | 548, 217 | 342, 149 |

The middle row is worse. Its new policy happened to get ten of the largest panels and the old one three, so we cannot say how much of that is real. The largest panel's median in health was 274 with the old policy and 310 with the new.

## A call for each partition

Eight partitions on six nodes leave two nodes with two. Those got no more workers than the others, so they took twice as long, and were often hedged as late. A large read now makes one call for each partition where most nodes have only one.

| Before, after | All queries, p99 | One host, p99 | A service, p99 | A tenant, p99 | The largest, p50 |
|---|---|---|---|---|---|
| Without the cache | 123, **97** | 28, 28 | 35, 36 | 221, **157** | 325, **278** |
| With it | 85, **73** | 25, 30 | 28, 42 | 137, **118** | 159, **127** |

Two more threads cost the small panels a little, and the p99 of all still gains. This came after [the last run](#where-it-ended).

## Long slices, which lost

Linux 6.12 lets a thread ask for its own time slice, and one with a shorter slice may preempt it at once. That looked like a way to give a large job its fair share and let small work through, in place of `sched_yield`. It did neither.

| | One host, p50 and p90 while the largest runs | The largest, p50 |
|---|---|---|
| **Giving way, as before** | **16, 47** | 483 |
| Not giving way | 31, 68 | 587 |
| A slice of 6 ms for long jobs | 34, 70 | 463 |
| A slice of 24 ms | 39, 84 | 671 |
| 3 ms for them, and 0.3 for all other threads | 30, 78 | 766 |

These were a few lines of the throw-away build, and were not committed. Giving way from 4 ms of work, and not from 32, was tried too: one host's p99 went from 26 to 21, and a tenant's from 139 to 206. We left it.

## The cost of a series

`BenchmarkPanels` asks six nodes in one process for an hour of 20,400 series, which lie in files as they do on a node. A rate and its sum were 41% of a scan, and reading chunks 33%.

| Option | Microseconds for a rate and its sum, best of 15 (`BenchmarkSeries`) |
|---|---|
| As it was | 2.8 to 3.1 |
| Share the windows of series with the same times, [once more](dashboards-under-load.md#kernels) (c1ac886) | 2.3 with four series to a target, but 4.7 with one |
| **Four steps at once, in AVX2** (3c76e88) | **1.5** |

The assembler does the same operations in the same order, so the bits are the same, and the loops in Go remain for other processors and for unusual steps. We took out each of its checks in turn, and a test failed each time, once we had added one for the last.
A series that is scraped every second step used to miss the fast loop altogether. Its even and odd steps are now taken apart.

Chunks are now over half of a scan, since the last hour is in thirteen of twenty points each. Unpacking them without a loop for the tail, and reading their headers from registers, gained nothing that we could measure.

| Milliseconds, best and median of five, on four cores | Processor time before | After | Elapsed before | After |
|---|---|---|---|---|
| `sum by (region) (rate(...))` | 183, 210 | 141, 144 | 48, 57 | 38, 46 |
| The same, refreshed from the cache | 52, 56 | 57, 57 | 15, 17 | 16, 20 |
| `sum by (region)` of a plain selector | 159, 172 | 162, 179 | 45, 49 | 49, 56 |
| `sum by (service)` of 3,000 series | 60, 89 | 62, 93 | 35, 38 | 41, 43 |
| A sum of `label_replace` | 415, 448 | 180, 198 | 219, 253 | 54, 58 |
| `quantile` | 500, 503 | 446, 470 | 289, 312 | 166, 198 |
| An average of `a / b` | 835, 864 | 637, 675 | 261, 286 | 222, 255 |

The second to fourth rows gained nothing.

**Wide answers** are most of the slowest panels of a tenant. A quarter of their processor time is gzip, half of that in the client. We had every second query ask for none: their median went from 46 to 38, and the p99 of all queries stayed at 142.
That does not pay for guessing which clients are near, so answers are compressed as before.

## Hosts by a prefix

In a profile of all of Harborlight, finding series was 12% of a node, and 4.8 of that was reading the labels of candidates. `up{host=~"checkout-850-.*"}` did not use the [openings](dashboards-under-load.md#finding-series-and-their-rows) of the hosts' names,
because there are as many names as the metric has series, and names were listed only if they were fewer. A prefix is now tried on up to eight times as many. In `BenchmarkMatch`, with 100,000 hosts, that took 3.3 ms to 0.27.
A prefix that one host in eight has went from 3.2 to 4.2. We did not profile the cluster again.

## `label_replace`, `quantile` and `a / b`

`label_replace` is now a stage of a pipeline (c823382). It can make two series alike on different nodes, which PromQL forbids, so it lists its results as [a join](joins.md) does. The stage is a new format, so until an upgrade is finalized the coordinator runs it as before.
An exact `quantile` needs every value in one place, but the steps are now divided between the coordinator's cores. **`a / b` with two large sides still ends on one node.** It needs a shuffle, whose replies could not be hedged.

## The feedback loops

[Taking stock](taking-stock.md#feedback-loops) counts five in queries. None was removed.

| Loop | Why it stays |
|---|---|
| The cost of a shape | It tells the reads that should use every node from those that should use two. The fourth row above depends on it. |
| Hedges | The tests of a node that stalls fail without them. |
| Avoiding a node that was slow | We switched it off. With a node frozen for 300 ms of each second, one host's p99 went from 39 to 86, and a service's from 51 to 132. In health it made little difference. |
| The reserve | Without it a rule's window would depend on what else is running. Its *brief place* is now the *fast lane*, and a *crowded* lease is *contended*. |
| How late a tenant writes | Not measured. |

## Where it ended

A sixth of Harborlight with an hour of history needs more disk than we could have. So this is the stand-in on 16 cores, and then with **a sixth of Harborlight's points, but only 10 million series**. It is one run of 079d58c, in which the cache was on for three fifths of the time.

    tidemark-lab bench --cpus 0-15 --no-cache --fill 55m --qps 150 --mix host=600,service=295,tenant=100,largest=5,million=2 \
        --duration 75s --scenario agents=1200000 --scenario-duration 100s

| | Cache | All but the million, p99 | One host, p99 | A tenant, p99 | 100,000 series, p50 and worst | A million, p50 and worst |
|---|---|---|---|---|---|---|
| 300,000 points a second, on 6.7 cores | no | 51 | 13 | 91 | 86, 347 | 773, 1,879 |
| | yes | 36 | 11 | 68 | 45, 148 | 338, 950 |
| 1.5 million, on 12.3 cores | no | 122 | 59 | 164 | 289, 675 | 1,577, 2,758 |
| | yes | 81 | 50 | 133 | 71, 237 | 667, 1,731 |

The last two rows leave out the first 20 s, in which five million series were made. With those, the p99 of all queries was 243. None of 28,931 answers was wrong.

**The targets are still missed:** a p99 of 50 under that load, 20 on the stand-in, and a million series in 500. 100,000 series meet their 200 at the median, except under load without the cache. This run has three times the stand-in's queries, and
panels of a million series, which the usual mix lacks, so it cannot be compared with the stand-in's earlier 28. That was not measured again.

### A sixth of Harborlight

There was disk for it later. This is one run of ace454d, with the servers on 16 cores and 42 GiB, an hour of history and the cache on. Nothing else ran on the machine.

    tidemark-lab bench --scale 5 --cpus 0-15 --serve-arg=--memory=7GiB --mix host=600,service=295,tenant=100,large=5 \
        --warmup 40s --duration 60s --scenario largest=0.5,kill --scenario-duration 25s --recovery 10s

| 25 million series, 1.5 million points a second, 75,000 rules | Cores | All queries, p99 | 50,000 to 100,000 series, p50 and worst | Writes, p99 |
|---|---|---|---|---|
| Steady | 9.5 | 48 | 83, 193 | 170 |
| With a panel of 500,000 series every 2 s, which took 243 at the median and 739 at worst | 10.4 | 212 | 60, 261 | 180 |
| One node of six killed | 9.6 | 65 | 72, 110 | 573 |
| While it returns | 14.2 | **143** | 173, 689 | 308 |

**So the targets of 11 cores, 50 ms, and 100 ms with a node dead are met, in this one run, and the 100 ms are missed while the node catches up.** The usual mix would have had its heaviest panel at 500,000 series, and a p99 nearer to the second row's.
Memory peaked at 21.4 GiB. None of 9,265 answers was wrong, and all 105 pages came, the latest after 117 s, with no false one. The benchmark made 7,986 of some 4 million writes wait for a connection.

## Not built

Dividing one partition between its three replicas would use more machines for a large panel. But each would search the index again, and 8 partitions already reach 8 machines. On one machine it adds no cores at all.
