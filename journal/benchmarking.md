# A benchmark that checks every answer

Date: 2027-01-01. Status: current.

A fast wrong answer is worth nothing, so `tidemark bench` had to check what it times. It also shares a machine with the
servers, so it had to be cheap, and it had to work on other systems too. [docs/benchmarks.md](../docs/benchmarks.md) has
the results. This is how the instrument came to be as it is.

## Nothing is recorded

The stand-in's hour is a billion points, too many to remember. So a point is a function of the seed, the series and the
time, computed in constant time. The hard case is a counter, which has to be noisy and never fall, without summing its
past. Its value is its age plus two bounded disturbances, one new with every scrape and one that turns every 32, that
together can't outrun the age. This paid twice more. An agent's buffer is a cursor, so 83,000 agents sit out an outage in
no memory. And a host dies or breaches by one entry in a list that senders and checker both read.

The values are meant to be unkind. Of a host's 60 series only seven are constant or nearly so, four use all 53 bits, and
two hosts in three have up to 40 ms of jitter. Tidemark stores them in about 1.8 bytes a point, where VictoriaMetrics's
users report 0.75 to 1.75 for their real fleets.

The encoder is written by hand: 245 ns a point for a 60-point request and 60 ns for backfill, compression included
(`BenchmarkEncode`, on a shared machine). At the stand-in the whole benchmark, with Go's own HTTP client and all checking,
takes 1.2 to 1.4 cores, and 2 while it fills at 20 million points a second.

## The checker shares no code with a server

Running Prometheus's engine on regenerated points would have been less code, but Tidemark uses that engine too, and it
needs over 10 s for the largest panel. So `panel` has its own `rate`, lookback, aggregations and `histogram_quantile`,
for the twenty or so shapes that it asks. It works out every step for one host. For more it takes the newest settled step
and at least two others at random, since a lost shard shows at every step and a stale replica at the newest.
At the end, audits count every point of one metric in 45 tenants, which one lost or doubled point would change.

A step is settled if every point up to it had been acknowledged when the query began. No slack is allowed beyond that,
and the tolerance is one part in a billion.

We proved the checker on a stock Prometheus 3 first: 8,608 answers at the full stand-in, none judged wrong, and all 87
pages came with no false one. Its tests then show that it catches a missing series, a missing step and a value that is a
millionth short.

It could not be made to fit VictoriaMetrics. MetricsQL's `rate` and lookback differ by design, and with a tolerance of 20%
it still rejected 47% of the answers, so a tolerance says nothing and we removed it. With `--dialect` only the audits are
compared. So we can't say whether VictoriaMetrics gave short dashboard answers, and don't.

## Mistakes of the instrument

- **False pages that were ours.** VictoriaMetrics paged falsely seven times in its first run. The rules had been loaded
  the moment the fill ended, before it had made the fill searchable. They now wait for `--visible-after`.
- **A backlog that wasn't there.** An agent that had not yet had its first scrape counted as 30 s behind.
- **A healthy phase with windows 139 s late.** They had ended in its last 15 s, and were held by the fault that came
  next. A window now belongs to the phase in which it is due.
- **A flood that never landed.** The tenant that flooded with points was the one that had just minted 3 million series, so
  it was refused for those, cheaply, and the neighbours looked well protected. With a tenant of its own, in a later run, the
  flood took their write p99 to 2.8 s.
- **A void comparison.** The first full run of VictoriaMetrics met a load average of 300 from other work, and timed out on
  45% of its queries. We threw it away. Every report now shows the whole machine's busy cores beside the servers'.

## Choices that move the figures

- The 100,000-series panel is one query in 200, and panels of 1,000 to 10,000 series are one in ten. So the p99 of the mix
  is mostly decided by the latter. Each class is reported too, and `--mix` changes the weights.
- Classes are dealt from a shuffled deck and not drawn, or a short run could miss the heavy ones.
- During a fault, readers don't ask the faulty node itself. No system answers through a frozen process, and we would be
  measuring the health check. Agents do go on sending to it until their balancer notices, in a second or two.
- Canary rules put the window's time in a label, so each window raises a new alert. That gives the evaluation delay and
  finds skipped windows on any system, without reading its metrics.

## The rivals

**VictoriaMetrics cluster v1.150.0**, built from its tag, each process with `GOMAXPROCS=16`, and a tenant of its own for each of ours:

- six `vmstorage`: `-retentionPeriod=15d -dedup.minScrapeInterval=1ms -memory.allowedBytes=6GiB`
- two `vminsert`: `-replicationFactor=3 -memory.allowedBytes=2GiB`
- two `vmselect`: `-replicationFactor=3 -dedup.minScrapeInterval=1ms -memory.allowedBytes=4GiB -search.maxUniqueTimeseries=2000000
  -search.maxSamplesPerQuery=0 -search.logSlowQueryDuration=0`, with its cache of results on, and without `-search.skipSlowReplicas`
- one `vmalert`: `-rule.updateEntriesLimit=0`, the default delay of 30 s, and no remote write of its state

The benchmark had `--dialect --visible-after 35s`. We did not try other memory sizes at full scale; smaller caches might
lower its memory, at a cost in processor time. The Go module proxy refused the cluster's version, so it could not be
installed on the idle machine that most runs used. It ran on the development machine, alternately with Tidemark: once while all other work stood still, three times beside other work, and last three times with the machine to itself.

**Prometheus 3.16** (module v0.316.0): `--web.enable-remote-write-receiver --web.max-connections=15000
--query.max-samples=500000000 --query.max-concurrency=32`, an out-of-order window of 30 minutes and a
`rule_query_offset` of 15 s. Tenants were a label (`--tenant-label`).

## The comparison with the baseline

Every run behind [the tables](earlier-benchmarks.md#against-the-baseline), in the order in which they ran, on one machine that ran nothing else. Times are in milliseconds.
Of the 16 largest panels in a run, Prometheus timed out on all, and the baseline on 8, 5 and 4.

| Round | | Query p50 / p99 | Host, service and tenant p99 | Largest, p50 / worst | Write p50 / p99 | Visible, p99 | Evaluated, p99, s | Cores | GiB | Bytes a point | Fill, million a second |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `8d60165` | 6.3 / 701 | 110, 219, 896 | 9,827 / timeout | 42 / 441 | 15 | 16.4 | 11.87 | 14.48 | 5.62 | 17.6 |
| | Prometheus | 3.8 / 902 | 29, 86, 1,381 | timeout | 1.2 / 307 | 6.5 | 16.0 | 11.84 | 24.72 | 10.75 | 7.5 |
| | `d65c620` | 4.2 / 35 | 10, 14, 90 | 70 / 91 | 86 / 147 | 9.2 | 16.4 | 5.75 | 6.80 | 4.25 | 19.5 |
| 2 | `8d60165` | 6.3 / 706 | 64, 102, 896 | 9,868 / timeout | 41 / 408 | 16 | 17.1 | 11.83 | 14.10 | 5.38 | 18.4 |
| | Prometheus | 4.4 / 1,011 | 12, 74, 1,474 | timeout | 1.4 / 13 | 6.2 | 15.0 | 13.04 | 25.63 | 10.56 | 7.8 |
| | `d65c620` | 3.9 / 31 | 10, 13, 79 | 61 / 100 | 84 / 146 | 3.8 | 16.4 | 5.43 | 6.83 | 4.31 | 18.5 |
| 3 | `8d60165` | 6.2 / 658 | 39, 119, 881 | 9,023 / timeout | 41 / 316 | 9.2 | 16.4 | 11.56 | 13.95 | 5.35 | 19.7 |
| | Prometheus | 4.3 / 994 | 29, 101, 1,464 | timeout | 1.4 / 23 | 64 | 15.0 | 12.98 | 25.15 | 10.89 | 8.0 |
| | `d65c620` | 3.7 / 31 | 10, 15, 69 | 64 / 92 | 84 / 146 | 3.8 | 16.4 | 5.23 | 6.79 | 4.28 | 19.7 |

The host withheld 0.20, 0.21 and 0.08 cores while the baseline and Prometheus ran, and 0.10, 0.03 and 0.20 while `d65c620` did.

Each run of `d65c620` went on through five faults, and the baseline's first through two (`--scenario pause,kill`), so their disk was measured later than the others'.
Each fault lasted 20 s and saw about 1,000 queries. Writes are those to the five other nodes, which refused none.

| Round | Fault | Query p99 / worst | Limit for that p99 | Query p99 just after | Write p99 | Last held-up write ended, s | Ready after its start, s |
|---|---|---|---|---|---|---|---|
| 1, `8d60165` | `pause` | 694 / one timeout | | 956 | 1,122 | 2.3 | |
| | `kill` | 687 / 9,608 | | 684 | 1,155 | 8.8 | 4.2 |
| 1 | `kill` | 38 / 79 | 90 | 61 | 1,212 | 1.6 | 3.0 |
| | `pause` | 33 / 67 | | 24 | 1,742 | 6.0 | |
| | `stutter` | 58 / 89 | | 40 | 388 | | |
| | `slow` | 39 / 80 | | 30 | 244 | | |
| | `rejoin` | 40 / 82 | | 57 | 1,225 | 1.6 | 10.0 |
| 2 | `kill` | 43 / 78 | 82 | 61 | 1,270 | 1.7 | 2.8 |
| | `pause` | 33 / 73 | | 40 | 1,746 | 4.7 | |
| | `stutter` | 57 / 113 | | 37 | 430 | | |
| | `slow` | 44 / 106 | | 38 | 277 | 3.1 | |
| | `rejoin` | 45 / 106 | | 64 | 1,254 | 1.6 | 9.6 |
| 3 | `kill` | 45 / 80 | 82 | 52 | 1,262 | 1.7 | 2.6 |
| | `pause` | 40 / 135 | | 38 | 1,744 | 3.7 | |
| | `stutter` | 56 / 99 | | 36 | 421 | | |
| | `slow` | 39 / 97 | | 40 | 262 | | |
| | `rejoin` | 38 / 92 | | 57 | 1,231 | 1.6 | 9.8 |

Each run of `d65c620` had about 12,100 answers checked and 87 pages due, the latest of which took 211, 235 and 245 s. The baseline's run with faults had 7,826 and 87, the latest taking 161 s.
The other five had about 5,000 and 29, which came within 46 s. No answer was wrong, no page false or missed, and no window skipped.

The same comparison of `d246919`, on a host that withheld 1.4 to 2.6 cores, gave query p99s of 850, 1,830 and 52, and missed the targets for the mix and for the largest panel (252),
partly through [a slowdown since undone](query-floods.md#a-large-panel-is-no-flood). The unchanged baseline and Prometheus were slower there too, so figures from two machines can't be set against each other, even when the machines are of one kind.

## The last pairs with VictoriaMetrics

Every run behind [that table](earlier-benchmarks.md#against-victoriametrics-cluster), in order. Between the first two pairs the machine did other work, and one run of VictoriaMetrics was stopped in its fill to make room for it.

| Pair | | Query p50 / p99 | Largest, p50 / worst | Write p99 | Cores | GiB |
|---|---|---|---|---|---|---|
| 1 | VictoriaMetrics | 5.4 / 161 | 826 / 1,200 | 3.4 | 12.71 | 34.45 |
| | `b763ee3` | 2.2 / 16 | 35 / 40 | 137 | 3.83 | 6.78 |
| 2 | VictoriaMetrics | 8.1 / 259 | 1,188 / 1,700 | 6.1 | 15.95 | 34.50 |
| | `b763ee3` | 3.9 / 30 | 57 / 143 | 150 | 6.72 | 6.84 |
| 3 | VictoriaMetrics | 7.7 / 255 | 1,170 / 1,797 | 6.0 | 15.44 | 35.24 |
| | `b763ee3` | 3.8 / 29 | 49 / 96 | 148 | 6.55 | 6.80 |

## Cheaper writes and queries, on the stand-in

`2e47e97` and `7faf5d8` ran in turns on one machine that ran nothing else, with `--no-cache --incidents 0 --warmup 25s --duration 45s --scenario stutter --scenario-duration 20s`. Times are in milliseconds.

| Pair | | Query p50 / p99 | Host and tenant p99 | Largest, p50 / worst | Write p99 | Cores | GiB | Query p99 while a node stutters |
|---|---|---|---|---|---|---|---|---|
| 1 | `2e47e97` | 4.2 / 36 | 10, 76 | 68 / 121 | 76 | 5.27 | 6.98 | 32 |
| | `7faf5d8` | 3.7 / 30 | 7, 72 | 45 / 76 | 74 | 4.14 | 7.11 | 26 |
| 2 | `2e47e97` | 4.0 / 38 | 8, 84 | 67 / 129 | 75 | 5.10 | 6.74 | 33 |
| | `7faf5d8` | 3.6 / 29 | 7, 68 | 47 / 83 | 74 | 4.12 | 7.20 | 23 |
| 3 | `2e47e97` | 3.8 / 29 | 8, 66 | 62 / 105 | 75 | 4.81 | 6.72 | 26 |
| | `7faf5d8` | 3.4 / 26 | 7, 65 | 42 / 56 | 73 | 4.00 | 7.11 | 19 |

The new code took 0.79 to 0.83 of the cores, and **2 to 7% more memory**. Its p99 was lower in each pair, but its median lies within the old code's range. The host withheld 1.4 cores in the first run, and under 0.2 in the others.
One run on scarce cores had suggested that a stuttering node now costs more. With cores to spare it does not. None of 29,000 answers was wrong. No page was due in these runs.

## Against b60e70b

Every run behind [the present table](../docs/benchmarks.md#results), in order, on one machine that ran nothing else. Times are in milliseconds.

The benchmark of `6cfb43b` drove both, so that they got the same load and panels. `b60e70b` expected an operator to widen its large tenants, and its own benchmark did that.
So for its runs alone we put those lines of `createTenants` back: 8 partitions for a small tenant, and up to all 512 in proportion to its size. `6cfb43b` was given no widths. `b60e70b` has no results cache, so both had `--no-cache`.

| Pair | | Cores withheld by the host | Query p50 / p99 | Host, service and tenant p99 | Largest, p50 / worst | Write p50 / p99 | Cores | GiB | Bytes a point | Fill, million a second |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `b60e70b` | 3.9 | 4.6 / 45 | 14, 18, 89 | 64 / 118 | 87 / 154 | 5.74 | 6.86 | 5.34 | 11.5 |
| | `6cfb43b` | 1.2 | 4.7 / 39 | 12, 15, 85 | 78 / 162 | 46 / 79 | 5.51 | 6.76 | 5.77 | 19.9 |
| 2 | `b60e70b` | 1.8 | 6.0 / 49 | 20, 24, 92 | 93 / 123 | 94 / 163 | 6.32 | 6.84 | 5.45 | 15.1 |
| | `6cfb43b` | 0.03 | 3.5 / 28 | 7, 10, 67 | 60 / 101 | 44 / 76 | 4.58 | 6.77 | 5.73 | 21.6 |
| 3 | `b60e70b` | 0.2 | 4.0 / 34 | 11, 13, 79 | 64 / 81 | 84 / 146 | 5.29 | 6.80 | 5.46 | 18.0 |
| | `6cfb43b` | 0.3 | 3.7 / 28 | 7, 12, 85 | 62 / 103 | 44 / 75 | 4.82 | 6.77 | 5.83 | 23.6 |

Each run went on with one node killed for 20 s. Writes are those to the other five.

| Pair | | Query p99 / worst | Query p99 just after | Write p99 | Last held-up write ended, s | Ready after its start, s | Windows evaluated after, p99, s | Latest of 87 pages, s |
|---|---|---|---|---|---|---|---|---|
| 1 | `b60e70b` | 150 / 813 | 463 | 1,219 | 6.9 | 13.1 | 128 | 157 |
| | `6cfb43b` | 42 / 80 | 36 | 535 | 1.6 | 2.7 | 71 | 95 |
| 2 | `b60e70b` | 54 / 129 | 49 | 1,357 | 1.7 | 2.9 | 127 | 150 |
| | `6cfb43b` | 32 / 87 | 47 | 701 | 1.6 | 3.1 | 73 | 102 |
| 3 | `b60e70b` | 27 / 97 | 49 | 1,176 | 1.6 | 2.3 | 127 | 155 |
| | `6cfb43b` | 31 / 73 | 43 | 604 | 1.6 | 2.8 | 73 | 98 |

**The host favoured the new code in the first two pairs,** so the medians overstate its gain in queries, cores and filling. What was withheld is the average of a whole run, its fill included.
The third pair is even. There the new code had 0.84 of the query p99, 0.91 of the cores and 0.51 of the write p99. Its wider panels were no faster, nor were its queries while the node was dead.
It used 5 to 8% more disk in every pair, and we have not looked into why. Disk is measured when the last page has come, which was a minute sooner in its runs.

Each run had 6,463 to 6,811 answers checked. None was wrong, and no page was false or missed.

One run of `a616a2a` followed, with the cache on, on another machine whose host withheld 0.4 cores. Queries took 4.0 / 32, the largest panel 40 / 69 and writes 44 / 75, on 4.89 cores and 6.74 GiB.
With the node dead, the p99 of queries was 31 and that of writes 725. None of 6,464 answers was wrong, and all 87 pages came, the latest after 93 s, with no false one.
