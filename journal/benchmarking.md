# A benchmark that checks every answer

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
installed on the idle machine that most runs used. It ran on the development machine, alternately with Tidemark: once while all other work stood still, and later three times beside it.

**Prometheus 3.16** (module v0.316.0): `--web.enable-remote-write-receiver --web.max-connections=15000
--query.max-samples=500000000 --query.max-concurrency=32`, an out-of-order window of 30 minutes and a
`rule_query_offset` of 15 s. Tenants were a label (`--tenant-label`).

## The last comparison

Every run behind [the table](../docs/benchmarks.md#against-the-baseline), in the order in which they ran. Times are in milliseconds. The baseline and Prometheus timed out on all 16 of the largest panels in each.

| Round | | Query p50 / p99 | Host, service and tenant p99 | Largest, p50 / worst | Write p50 / p99 | Cores | GiB |
|---|---|---|---|---|---|---|---|
| 1 | `8d60165` | 7.7 / 837 | 87, 128, 1,165 | | 46 / 420 | 13.61 | 13.20 |
| | Prometheus | 6.2 / 1,933 | 764, 802, 2,438 | | 2.0 / 1,831 | 15.15 | 26.51 |
| | `d246919` | 5.1 / 52 | 15, 17, 90 | 151 / 300 | 91 / 155 | 6.86 | 6.94 |
| 2 | `8d60165` | 8.6 / 873 | 119, 155, 1,166 | | 48 / 513 | 14.25 | 14.02 |
| | Prometheus | 6.7 / 1,830 | 95, 142, 2,544 | | 2.1 / 456 | 14.10 | 27.49 |
| | `d246919` | 4.8 / 50 | 13, 16, 98 | 125 / 244 | 89 / 153 | 6.60 | 6.91 |
| 3 | `8d60165` | 7.3 / 850 | 92, 165, 1,064 | | 44 / 407 | 13.38 | 14.47 |
| | Prometheus | 6.2 / 1,497 | 155, 267, 1,930 | | 2.0 / 963 | 14.93 | 28.11 |
| | `d246919` | 4.9 / 56 | 12, 17, 89 | 126 / 252 | 89 / 153 | 6.73 | 6.92 |

Just before, on another machine whose host withheld 0.1 to 0.4 cores, nearly the same code had [a p99 of 31 to 35 on 4.6 to 5.2 cores](cores.md#reading-requests-together-and-why-it-came-out),
but with ten minutes of history and not an hour. Figures from two machines can't be set against each other, even when the machines are of one kind.
