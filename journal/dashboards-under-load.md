# Dashboards under load

Date: 2027-01-01. Status: current, but the bound on rule groups that start has been replaced by [one admission controller](admission.md).

**Problem.** At a sixth of Harborlight the largest tenant's panel, of 500,000 series, [took 5.5 s](write-path.md#where-it-ended), where its three CPU-seconds should have taken one. After faults that tenant's dashboards
timed out for 10 to 25 s while everyone else's were answered. On twelve machines that were half idle, its queries of 40 ms took 5 s.

The benchmark now keeps the `stats` of its slowest queries. Those, and a profile from the twelve machines, showed several causes, and most were not the cost of a scan.

All runs on one machine shared it with other work, at a load average of 100 to 200 on 32 cores, and each figure is one run unless it says otherwise. Times are in milliseconds.

## Pacing

The scheduler [paces a tenant](scheduler.md) that uses over twice its usual time. A node that has just started knows nothing of what is usual, and learns almost nothing of a tenant that it is delaying. So the largest tenant
was held to a 64th of a busy node, its panels timed out, and the time that they had been given was lost.

    tidemark-lab bench --scale 0.5 --cpus 0-3 --fill 15m --no-cache --mix host=600,service=280,tenant=60,largest=60 \
        --warmup 10s --duration 15s --scenario restart --scenario-duration 20s --recovery 20s

That asks for three panels of 50,000 series a second, on four cores of which ingest takes 2.6.

| The largest panel | Timed out, of 161 | p50 before the fault | while a node restarts | afterwards |
|---|---|---|---|---|
| As it was (31c34a1) | 86 | timeout | timeout | 9,061 |
| Any tenant keeps a 24th of a node (613b5d4) | 8 | 2,031 | 4,332 | 2,017 |
| And half of its share of the node's series, with the next two sections (e3cd16b) | 0 | 206 | 292 | 310 |
| **A third of that share, and no 24th** (10c53ab) | 0 | 187 | 414 | 325 |

**A fixed share helped, but was no cure.** It is too little for a tenant with a fifth of the series, and too much for a small one that floods. As first written it also let all tenants together have a sixth,
and [a test was loosened for that](changed-fault-tests.md#the-path-across-a-resharding-and-the-share-of-many-tenants-queries), and put back.

What a tenant's dashboards cost follows from its series, and a node knows those the moment that it starts. So a third of the cores is divided by series. With a half and the 24th, a flood of queries took its neighbours from 31 to 54,
and the largest tenant, asking for 60 panels a second, took all of ten cores, and one host's panel from 10 to 28. Six nodes on one machine each grant their share of the same cores, which makes both worse than on separate machines.
With a third and no 24th, the neighbours of a flood of queries went from 34 to 35, and one host's panel from 12.6 to 13.2. We did not repeat the largest tenant's flood. A flood of rules, before that last change, left them at 30, from 31.

## Hedges

A query of a million series needs six calls. We saw 14 to 17, which did its work up to three times, when the cores were shortest. [A hedge](hedging.md) is timed by the cost that the query's shape had lately, and a shape that is new
to a node counts as 50 ms. A refreshed panel has several shapes, each of six nodes must learn them, and a query that times out taught nothing. Since 783f76a:

- A call is late only once half of its siblings have ended, and it has taken twice as long as they did for each partition. That replaced a fixed factor of eight.
- A node may be silent for half as long as it had been working, since a hedge would start from nothing.
- A new shape that is given up after a second counts as large, so two are let in at once and not eight.

In a simulation of such a query, eight partitions were read 24 times, and are now read eight times. The price is that a node which really freezes in the middle of a long call is noticed later, by up to 400 ms.

## Giving way

A long job offers its core to other threads eight times in each millisecond. On a saturated machine one such offer can last twenty milliseconds, so a worker got about 4% of a core, and that is most of what is left of the largest panel's time.
We tried counting what a job gave too much against its next turns, so that it gives away no more than it gets (11d086d). The loads are those of [the last section](#where-it-ended), and of the flood above.

| | The largest panel, p50 and worst | One host, p99 | Writes, p99 | One host before a flood, and during it |
|---|---|---|---|---|
| **Giving way freely** | 1,923, 7,113 | **51** | **206** | **13, 13** |
| No more than it gets | **535, 1,058** | 87 | 296 | 12, 31 |

It made one query in two hundred four times as fast, and all the others slower, and it let a flood through to its neighbours. So it came out again (c0be716). Doing it only for tenants that are not being paced might keep the last column, and was not tried.

## Finding series, and their rows

On the twelve machines the largest tenant had 250,000 hosts. A third of all scanning went on the index, and a quarter on seeking in files. Neither shows at the stand-in.

**`host=~"checkout-850-.*"` read every host's name**, at two cache misses each. Each label value now has eight bytes beside it, one for each four bytes of its beginning, and a prefix is compared with those first.
A sorted list would be faster still, but would have to be kept in order as series arrive, and was not built. `BenchmarkMatch`, with 100,000 hosts, in two alternating pairs:

| | Before | After (7aebe31) |
|---|---|---|
| Hosts by a prefix | 5.6, 4.0 | **0.37, 0.39** |
| A zone and a kind of service, now intersected in a bitmap | 6.6, 5.3 | 3.8, 3.8 |
| The same and `code=~"5.."` | 5.7, 3.9 | 3.8, 4.2 |

The last row gained nothing that we could measure. Three more changes were not measured apart. A cursor that must skip ahead goes on in its directory page, where it began that page again. A series that a file lacks no longer
sends it back to the root. And selecting, which runs on one core and was a sixth of a million-series query, no longer regrows its list or sorts all of it.

## Kernels

Microseconds, the best and the median of five alternating runs:

| | Before | After |
|---|---|---|
| Merging six nodes' sums of 400 groups, with a short loop for sums of two terms (3898589) | 14,962, 20,042 | **6,384, 7,159** |
| A rate, sharing the windows of series with the same timestamps (77dc814), four series to a target | 2.9, 4.1 | 2.4, 4.1 |
| The same, one series to a target | 3.3, 5.7 | 5.6, 7.0 |

Sharing windows lost as much on lone series as it could win on a target's several, and came out again (c9c1e64).

## Rules that catch up

In six runs of six, the slowest small queries came within one second, about 30 s after a node was killed. Every tenant's hold ends then, and each node started up to 512 groups at once. Turns did not hold them back,
because most of a small query's work is in calls, which take no turns. Groups now wait to start, as dashboards already did: as many at once as there are cores, divided by the pressure (f37137b).

| 30,000 rules and 100 small queries a second on four cores, p99 | Steady | While a node restarts | The next 20 s | Windows evaluated after, p99, s |
|---|---|---|---|---|
| Before | 23 | 139 | 213 | 63, then 41 |
| After, two runs | 23, 25 | 92, 52 | 165, 121 | 63, then 41 |

That helps, and **does not meet the aim**. While tenants are held, each rule is evaluated early in a query of its own, where a window needs one query for a whole group. One host's panel is also run twice then, to find its watermark.

400,000 rules on the stand-in took 6.7 cores, where 15,000 took 4.0 to 4.4. So they cost **2.3 to 2.7 cores, against a target of 2**, and the profile is [as flat as before](cost-of-a-rule.md). Dashboard p99 was 35 with them, but
**116 in the first 15 s after they were loaded**. Each node then parses all groups of every tenant that it serves, to learn which read which. Giving that turns would delay pages after a failover, so we left it.
Keeping the names of recorded series in the catalog would remove it.

## The stand-in's p99

It had been 27 to 31, and then [44 in one run](write-path.md#where-it-ended). That run was shorter, and had other panels. With its flags, b60e70b had 40 and the new code 47, in one pair that was stopped in its last second.
**So most of the difference was the run's, and we found no change to blame for the rest.** Runs with 20 to 25 minutes of history, whose answers are smaller than an hour's, had 26 to 34.

The p99 lies on an edge. Of the mix, 0.5% is the largest panel, and 0.49% is `sum by (service)` with 200 or more series in its answer. Those take 40 to 80, and most of the rest under 20. The run that gave 44 had 1,000 queries,
so its p99 was the tenth slowest. The target of 20 needs those wide answers to take half as long. Of one that took 60, 29 were the nodes, 7 the merge, and 24 writing, compressing and reading its JSON.

## The results cache

We [had decided against one](large-scans.md#reusing-the-steps-behind-the-watermark), since it needed state in every partition and could gain a factor of 2.6 at most. The state proved small: for each tenant a shard keeps eight times,
which say when it last wrote a point that was over 1, 2, 4 and up to 128 minutes old. The nodes that compute the newest steps report from those how far back anything has changed, so nothing is taken on trust (3f2ce6b).
A series then costs about 3.5 µs where it cost 7. Each node has its own cache, so the first refresh at each is as slow as ever, and those set the p99.

## Where it ended

A sixth of Harborlight needs more disk than we could have. So this is a tenth of it, on ten cores: 15 million series, of which the largest panel reads 300,000. Its history and its panels are two minutes long, so the cache saves little.

    tidemark-lab bench --scale 3 --cpus 0-9 --fill 2m --range 2m --mix host=600,service=290,tenant=100,large=5,largest=5 --warmup 20s --duration 35s

| | Cores | All queries, p99 | One host, p99 | 50,000 to 100,000 series, p50 and worst of 10 | 300,000, p50 and worst of 9 |
|---|---|---|---|---|---|
| Before (31c34a1) | 7.4 | 349 | 56 | 360, timeout | All timed out. |
| After (ebd78e7) | 7.2 | 205 | 51 | 234, 765 | 1,923, 7,113 |
| The same while a node is dead | 6.8 | 155 | 115 | 302, 913 | 1,596, 2,808 |
| And in the 12 s after it returns | 9.0 | 345 | 302 | 627, 928 | 1,613, 1,714 |

**The targets are missed:** a p99 of 50, or 100 while a node fails, 100,000 series in 200 and a million in 500. This mix has twice as many large panels as the usual one, so its p99 is one of them, and other programs were using the same ten cores.

The stand-in has cores to spare. These runs have 20 to 25 minutes of history, and panels of an hour.

| | Cache | All queries, p99 | 100,000 series, p50 and worst | A million, p50 and worst |
|---|---|---|---|---|
| Before the changes to hedges and the index (613b5d4) | yes | 27 | 42, 83 | 580, 622 |
| After (ebd78e7), with the servers on ten cores | yes | 34 | 77, 153 | not run |
| After, and [giving way less](#giving-way) (11d086d) | no | 26 | 58, 63 | 353, 463 |

There 100,000 series meet their target, and the p99 misses its 20. A million met theirs in the only run after the changes, but that build is not the one that we kept. The tenth of Harborlight was not run without the cache.
