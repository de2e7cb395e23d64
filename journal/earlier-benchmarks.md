# Earlier benchmarks

This was the page of benchmarks until shortly after release 0.1.0. It is kept whole, since it has the only runs of the baseline, of the rivals and of several kinds of load.
**Its figures are those of the commits that it names,** and some of the weaknesses that it lists have since been mended. [The benchmarks](../docs/benchmarks.md) have the present ones.

Every figure here comes from `tidemark-lab bench`. Its default load, *the stand-in*, is 1,000 tenants, 5 million series,
300,000 points a second in about 4,800 requests, an hour of history, 15,000 alert rules and 50 dashboard queries a second
(last hour, 15 s step, open loop). Unless a section says otherwise, Tidemark ran as six nodes with 512 partitions and three synced replicas, beside the
benchmark itself, on one otherwise idle 32-core AMD EPYC virtual machine with 128 GiB. Cores and memory are those of all
server processes together. These runs had no cache of results. Times are in milliseconds where no unit is given.

The two comparisons come first. The sections after them were measured on earlier commits, which they name, and mostly once.

Every answer is checked against the seed. One that fails, is marked incomplete or takes over 10 s counts as a timeout.
**In no run below on one machine did Tidemark give a wrong answer, page falsely or miss a page.** [Two runs on separate machines](#on-separate-machines) did page falsely.
[The journal](benchmarking.md) says how the checks work, and which choices move the figures.

## Against VictoriaMetrics cluster

    tidemark-lab bench --warmup 35s --duration 60s

Three runs each, alternating: the median, and in brackets the worst. The host withheld 0.1 to 0.6 cores, and was much faster for both systems in the first pair than in the others. Go by the ratios.

![Dashboard p99, cores, memory and write p99 of both systems](../docs/images/against-victoriametrics.svg)

| | Tidemark `b763ee3`, 3 copies | VictoriaMetrics cluster 1.150, 3 copies |
|---|---|---|
| Cores | **6.6 (6.7)** | 15.4 (16.0) |
| Peak resident memory, GiB | **6.8 (6.8)** | 34.5 (35.2) |
| All queries, p50 | **3.8 (3.9)** | 7.7 (8.1) |
| All queries, p99 | **29 (30)** | 255 (259) |
| One host, p99 | **10 (12)** | 39 (51) |
| One service, p99 | **13 (15)** | 53 (59) |
| 1,000 to 10,000 series, p99 | **65 (69)** | 343 (432) |
| 100,000 series, worst of 16 | **96 (143)** | 1,700 (1,797) |
| Write acknowledged, p50 | 84 (85) | **0.5 (0.5)** |
| Write acknowledged, p99 | 148 (150) | **6.0 (6.1)** |
| Acknowledged point visible, p50 | **2.2 (2.2)** | 30,600 (30,600) |
| Window evaluated after its end, p99, s | **16.4 (16.4)** | 60 (81) |
| Disk after the run, logs included, bytes a point and copy | 5.2 (5.4) | **3.6 (3.9)** |
| Filling the hour, million points a second | **20.9 (20.8)** | 5.9 (5.8) |

Pair by pair, Tidemark had 0.10, 0.11 and 0.11 of the query p99, 0.30, 0.42 and 0.42 of the cores, and 0.20, 0.20 and 0.19 of the memory. Hold the cores loosely: they were measured a minute and a half
after a backfill, when both may still be merging, and before this project began another load generator had VictoriaMetrics at 10.6 cores and 28.6 GiB.
On a host that withheld two to four cores, `d246919` had a p99 of 47 against 417, and its largest panel took up to 427.

The first pair went on with `--scenario million=0.4,queries=300,pause --scenario-duration 20s --recovery 8s`. VictoriaMetrics had not recovered from the first of these when the second began.

| One run | Tidemark | VictoriaMetrics cluster |
|---|---|---|
| A million series, p50 and worst of 9 | 314 and 492 | All timed out. |
| 300 queries a second, p99 | 36 | 4,298 |
| One storage node frozen, query p99 | 48 | 477 of 1,010 timed out. |

VictoriaMetrics does not sync before it acknowledges. The 30 s before it shows a point is its default `-search.latencyOffset`, and its dashboard
values were not checked, since MetricsQL differs from PromQL. The journal has [both rivals' flags](benchmarking.md#the-rivals).

## Against the baseline

    tidemark-lab bench --warmup 35s --duration 60s [--binary BASELINE]

Three rounds on one machine, each of the [baseline](baseline.md), then a [stock Prometheus](benchmarking.md#the-rivals), then `d65c620`, whose benchmark
measured all three. Each figure is the median, and in brackets the worst. The host was quiet: it withheld 0.03 to 0.21 cores, averaged over a run.

![Dashboard p99, cores and memory of all three](../docs/images/against-prometheus.svg)

| | Baseline `8d60165`, 3 copies | Prometheus 3.16, 1 copy | `d65c620`, 3 copies | Target |
|---|---|---|---|---|
| All queries, p50 | 6.3 (6.3) | 4.3 (4.4) | **3.9 (4.2)** | |
| All queries, p99 | 701 (706) | 994 (1,011) | **31 (35)** | 50 |
| One host, p99 | 64 (110) | 29 (29) | **10 (10)** | 100 |
| One service, p99 | 119 (219) | 86 (101) | **14 (15)** | 100 |
| 1,000 to 10,000 series, p99 | 896 (896) | 1,464 (1,474) | **79 (90)** | 100 |
| 100,000 series, p50 | 9,827 (9,868) | timeout | **64 (70)** | |
| 100,000 series, worst of 16 | timeout | timeout | **92 (100)** | 200 |
| Write acknowledged, p50 | 41 (42) | **1.4 (1.4)**, not synced | 84 (86) | |
| Write acknowledged, p99 | 408 (441) | **23** (307) | 146 (147) | 250 |
| Acknowledged point visible, p99 | 15 (16) | 6.5 (64) | **3.8 (9.2)** | 10,000 |
| Window evaluated after its end, p99, s | 16.4 (17.1) | **15.0 (16.0)** | 16.4 (16.4) | 20 |
| Cores | 11.8 (11.9) | 13.0 (13.0) | **5.4 (5.8)** | |
| Peak resident memory, GiB | 14.1 (14.5) | 25.1 (25.6) | **6.8 (6.8)** | |
| Disk, logs included, bytes a point and copy | 5.4 (5.6) | 10.8 (10.9) | 4.3 (4.3), see below | |
| Filling the hour, million points a second | 18.4 (17.6) | 7.8 (7.5) | **19.5 (18.5)** | |

**Every target in the table was met in every run.** Against the baseline the query p99 is 22 times lower, on under half the cores and half the memory, and the median write takes twice as long.
In the nine runs no answer was wrong, of 5,000 to 12,000 checked in each, and no page was false or missed. [The journal](benchmarking.md#the-comparison-with-the-baseline) has every run.

The margin depends on the host. On one that withheld 1.4 to 2.6 cores, an earlier commit had a p99 of 52 and missed two targets, and the other two systems were slower there too.

Disk is measured when a run ends, and those of `d65c620` went on through the faults below, in which one node's disk is emptied. So its 4.3 can't be set against the others; `d246919` had 5.1 without faults.
On `990cba8`, blocks and their labels took 1.8 to 2.0 bytes for each point and replica, not counting what was still only in memory and
in the log. The six write-ahead logs took 7.5 to 11.5 GiB more. [Chunks](chunks.md) has compacted sizes.

## While a node fails

    tidemark-lab bench --warmup 35s --duration 60s --scenario kill,pause,stutter,slow,rejoin --scenario-duration 20s --recovery 6s

The same three runs of `d65c620`, counted from the moment of each fault: the median, and in brackets the worst. Readers ask the other five nodes, and the write figures are
for requests to those. Agents that had a request at the faulty node got a 503 or no answer, and sent it again.

| One node of six is | Query p99 | Worst query of all runs | Write p99 | Last held-up write ended, s | Ready after its start, s |
|---|---|---|---|---|---|
| healthy | 31 (35) | 106 | 146 (147) | | |
| killed | 43 (45) | 80 | 1,262 (1,270) | 1.7 (1.7) | 2.8 (3.0) |
| frozen | 33 (40) | 135 | 1,744 (1,746) | 4.7 (6.0) | |
| frozen for 300 ms of each second | 57 (58) | 113 | 421 (430) | none | |
| running for 5 ms of each 50 | 39 (44) | 106 | 262 (277) | none (3.1) | |
| killed, and back with an empty disk | 40 (45) | 106 | 1,231 (1,254) | 1.6 (1.6) | 9.8 (10.0) |
| *The baseline, one run:* healthy | 701 | timeout | 441 | | |
| killed | 687 | 9,608 | 1,155 | 8.8 | 4.2 |
| frozen | 694 | timeout | 1,122 | 2.3 | |

The target is a query p99 of at most 200, and at most twice the same run's healthy figure plus 20, which came to 82 to 90. **All 15 faults met it**, as did the seconds after each, where the worst p99 was 64.
No query failed or was marked, and the five refused no write.

Writes and alerts pay. Under every fault the median run's write p99 is above the 250 that a healthy cluster keeps to. A write counts as held up if it began in the fault's first 10 s and took over half a second.
**Around a frozen node, writes do worse than the baseline's did**, and the last held-up one ends later than the 2.6 s of one run of `990cba8`. We have not looked into why.

Alerts wait for agents that may have been turned away. These five faults in a row delayed windows by up to 227 s, and the latest of each run's 87 pages took 211 to 245 s, where the baseline's and Prometheus's
take about 45 s without faults. None was false or missed.

## How late pages come

    tidemark-lab bench --fill 10m --incidents 150 --scenario quick-restart,crash-loop,balancer-down

Seconds from the moment that the data shows an incident until its page, as the median and in brackets the worst. That includes up to 30 s until the rule's next window. The delays in the last section are from before [alerts waited only for their own series](series-watermarks.md).

Both systems ran once, side by side on a crowded machine, at `--scale 0.03`. VictoriaMetrics had smaller caches than above, and tenants as a label. A kill took one of its six storage nodes and one of its two nodes for writes.

| | Tidemark `6a63a14`: values | dead hosts | VictoriaMetrics 1.150: values | dead hosts |
|---|---|---|---|---|
| Healthy, 70 pages | **30 (46)** | **32 (54)** | 53 (82) | 63 (76) |
| A node is killed for 5 s, 70 pages | **28 (43)** | **46** (94) | 61 (80) | 56 (**71**) |
| The same once a minute, only 3 or 4 pages | | 26 (67) | | 68 (74) |
| No write arrives for a minute | **No false page** | | 24 false pages | |

So small a fleet soon runs out of hosts for incidents, which is why the third row proves little. Tidemark also ran alone under the whole stand-in, on `2932bdf`, with a node killed once a minute for three minutes. None of its 686 pages was false or missed.

| | Values | Dead hosts | Cores | Query p99, ms |
|---|---|---|---|---|
| Healthy, 71 pages | 32 (46) | 42 (48) | 4.3 | 25 |
| A crash every minute, 586 pages | 32 (46) | 60 (126) | 5.1 | 49 |

## More load

One run each, on top of the stand-in.

| Flags | Commit | Query p99 | Cores | GiB | |
|---|---|---|---|---|---|
| `--rules 400000`, two runs | `b763ee3` | 55, 49 | 12.8, 13.3 | 11.7, 12.3 | Windows evaluated within 18 s, none skipped. Write p99 333 and 195. |
| The same, with the benchmark on only 21 cores | `b763ee3` | **1,618** | 17.4 | 13.8 | Windows within 45 s, still catching up from the loading of the rules. A run that began beside other load had 5,031. |
| `--scenario largest=2` | `990cba8` | 91 | 8.8 | 6.9 | The 100,000-series panel twice a second: p50 75, worst 119. |
| `--scenario ingest=3e6`, 10 min | `7d8a5b5` | 109 | 16.5 | 17.9 | 3.3 million points a second, backlog 4 s at most. 0.4% of queries took over 200 ms. Write p99 649. |
| The same | `9e9559d` with the change of `78e7646` | 84 | 15.7 | 12.5 | Backlog 3 s at most, 0.15% over 200 ms, write p99 228. |
| `--scenario ingest=3e7`, 90 s | `72e524a` | 713 | 26.6 | 15.5 | 13.3 million a second accepted, the rest slowed or refused. Query p99 72 in the next 20 s. Five minutes of history. |

Two earlier commits did worse in those ten minutes. `31e318e` had a query p99 of 1,507, a backlog of 89 s and 47 marked answers, which led to [work on the onset](peak-ingest.md).
`7cf3fd0` had 388, and [we do not know why](peak-ingest.md#ten-minutes-again).

## Many queries, and large ones

    tidemark-lab bench --warmup 30s --scenario million=0.4,queries=1000,queries=1200,queries=1500,queries=4000 --scenario-duration 30s --recovery 3s

One run of `5cf247e`, which had first been through the floods of the next section. The row in brackets is 20 s of a trial just before it. The rates are of the whole mix, in which one query in 200 reads 100,000 series. From 1,200
on the machine is full, and the benchmark itself takes five of its cores. No write was refused or failed in these, and windows were evaluated within 18 s.

| Queries a second | Query p50 / p99 | Answered within 200 ms, a second | Refused or timed out | Write p50 / p99 | Cores |
|---|---|---|---|---|---|
| (700) | 4 / 58 | 700 | 0 | 85 / 148 | 16.6 |
| **1,000** | 5 / 145 | 996 | 7 of 30,138, all of 100,000 series | 94 / 164 | 21.7 |
| 1,200 | 8 / 8,167 | 1,167 | 0.8% | 107 / 296 | 22.4 |
| 1,500 | 34 / timeout | 1,256 | 5% | 145 / 416 | 23.9 |
| 4,000 | timeout | 244 | 58% | 378 / 2,522 | 23.6 |

At 1,000 the mix holds, but the largest panels have become slow: 3.8 s in the median. At 4,000, 1,670 a second were still answered, but late. On `990cba8`, 500 a second held, and
at 1,500, 8,304 writes got no answer in time.

**A million series**, asked for every 2.5 s beside the stand-in, took 0.87 s in the median and 1.6 s at worst (14 queries), with writes at a p99 of 154 and one host's panel at 12.
On `990cba8` they all timed out. On `aacabd5` they took 1 to 2 s, but write p99 was 994.

**A day's range** was measured only small: `--scale 0.02 --partitions 64 --range 24h --fill 24h --rules 0 --qps 20`, one run of `01b7786` on six cores of a shared machine. One host's panel took 5 / 18 (p50 / p99),
one service's 11 / 63, a whole tenant's 92 / 818, and all 20,000 series of the largest tenant 1.4 s in the median. Every point is read, since nothing is downsampled.

### The largest panel again

    tidemark-lab bench --warmup 20s --duration 35s --recovery 3s --scenario-duration 24s \
        --scenario queries=1000,million=0.4,queries=51,flood-queries,largest=60,flood-rules

Three runs before and three after [a change to who counts as greedy](query-floods.md#a-large-panel-is-no-flood): the median, and in brackets the worst. The first pair had a machine of its own, and
slightly earlier commits. After the million, the servers were confined to 11 cores with `taskset`. The host withheld up to 0.9 cores, more in the old code's runs than in the new's.

| | `46dbea7` | `7d7bb61` |
|---|---|---|
| All queries, p99 | 45 (48) | **32 (39)** |
| 1,000 to 10,000 series, p99 | 79 (84) | **72 (81)** |
| 100,000 series, p50 | 116 (122) | **67 (77)** |
| 100,000 series, worst of 9 | 196 (219) | **102 (110)** |
| Write acknowledged, p99 | 148 (148) | 146 (151) |
| 1,000 queries a second, p99 | timeout (timeout) | 825 (timeout); the best was 96 |
| A million series, p50 | 1,399 (1,606) | 1,188 (1,382) |
| On 11 cores: all queries, p99 | 72 (78) | 73 (84) |
| Neighbours' during `flood-queries` | 85 (107) | 93 (96) |
| Their writes | 171 (179) | 182 (197) |
| Neighbours' during `flood-rules`, whose rules run only in its last third | 68 (69) | 56 (77) |
| Largest panels answered, of 1,390 asked in 24 s | 35 (29) | **82 (74)** |

The new code kept neighbours within 1.2 times their own run's calm figure plus 10 ms in all three. On these hosts 1,000 queries a second is at the edge of what the machine can do, and held in only one run of the six.

## Noisy neighbours

One tenant misbehaves while the servers are confined to 11 cores (`--cpus`), about twice what they need. Figures are the other tenants' p99.
The target is 1.2 times the steady figure plus 10 ms. No neighbour's write was refused in these runs, and their windows were evaluated within 22 s.

### Floods of queries and rules

One run of each commit. The first came before [the work on floods](query-floods.md).

| Scenario | `990cba8`: queries | writes | `5cf247e`: queries | writes | Target met by `5cf247e` |
|---|---|---|---|---|---|
| steady | 87 | 203 | 58 | 166 | |
| `flood-queries` | 587 | 1,155 | 64 | 169 | yes |
| `flood-rules` | 244 | 776 | 97 | 170 | not for queries; in a trial just before, 48 against 51 |

### Surges of writes

    tidemark-lab bench --fill 10m --cpus 0-10 --warmup 35s --duration 40s --scenario burst,burst-unlimited,flood-points --recovery 2s

One run of `b763ee3`, with the machine to itself. The stand-in alone took 5.4 cores. *Sharers* are the tenants that share a partition with the noisy one.
They include the widest, whose queries are the largest, so the brackets have their own steady figure.

| Scenario | Queries | Writes | Sharers' queries | Sharers' writes | Target met |
|---|---|---|---|---|---|
| steady | 35 | 175 | | | |
| `burst`: default limits, 736,000 series acknowledged | 49 | 190 | 107 (83) | 193 (177) | yes, by 2 ms |
| `burst-unlimited`: all 3 million | 35 | 174 | 84 (113) | 176 (178) | yes |
| `flood-points`: 570,000 a second taken of 3.1 million | 46 | 179 | 99 (83) | 181 (177) | yes |

Two earlier runs had 10 cores of a machine that was otherwise full. Run 1 had the ranks of `a1772e3` and three minutes of history; run 2 is `4cc4af9`. The stand-in alone took 4.9 and 5.8 cores.

| Run | Scenario | Queries | Writes | Sharers' queries | Sharers' writes | Target met |
|---|---|---|---|---|---|---|
| 1 | steady | 48 | 195 | | | |
| | `burst`: default limits, 830,000 series acknowledged | 72 | 203 | 143 (122) | 206 (196) | not for all queries, where it is 68 |
| | `burst-unlimited`: all 3 million | 144 | 289 | 471 (122) | 296 (196) | no |
| | `flood-points`: 490,000 a second taken of 3.1 million | 96 | 246 | 216 (122) | 250 (196) | no |
| 2 | steady | 99 | 208 | | | |
| | `burst` | 70 | 209 | 191 (183) | 211 (210) | yes |
| | `burst-unlimited` | 67 | 197 | 134 (183) | 200 (210) | yes |
| | `flood-points` | 76 | 218 | 159 (183) | 221 (210) | yes |

**Those two prove little.** A fixed piece of work on the same cores became about a tenth slower in the last two scenarios of run 1, and a tenth quicker in those of run 2.
Two runs of the earlier admission code (`23e93d1`), on 11 cores of a quieter machine, met the target but for one query p99 under `flood-points`, 70 against 62.
Before [this work](overload.md), on `990cba8`, `burst-unlimited` took queries and writes from 87 and 203 to 122 and 308, and `flood-points` to 144 and 317.

## Ten minutes of overload

    tidemark-lab bench --fill 10m --cpus 0-9 --warmup 35s --duration 30s --scenario ingest=13e6 --scenario-duration 10m --recovery 30s
    tidemark-lab bench --fill 5m --cpus 0-9 --warmup 35s --duration 30s --scenario overload=12e6 --scenario-duration 90s --recovery 30s

The full stand-in on 10 cores, twice what it needs, of a machine that was otherwise full. Fifty more tenants offer three times what is taken, or more. One run each.
The backlog of ten minutes would not have fitted on the disk, so only the shorter run sends it.

| | 10 minutes, `2755b05` | 90 s and the backlog, `4cc4af9` |
|---|---|---|
| Accepted of offered, million points a second | 3.5 of 13.3 | 4.1 of 12.5 |
| In the worst 30 s, and the best | **2.4 and 5.5: 44%** | 3.6 and 4.4: 83% |
| Peak memory of all six, GiB (steady) | 10.8 (6.7) | 9.8 (6.4) |
| The surge's requests that got 503 | 179,603 of 383,629 | 23,810 of 62,969 |
| Other tenants' writes refused, and their p99 | 0 of 2.9 million; 973 | 0; 931 |
| Their queries' p99, and those that timed out | 951; 46 of 29,902 | 850; 0 |
| Their windows evaluated after, p99, s | 19 | 19 |
| The backlog was sent in | It was abandoned. | 333 s, the last 130 of them at about a third of the rate |
| Query / write p99 in the next 30 s (steady) | 86 / 229 (76 / 195) | 49 / 182 (48 / 186) |
| Wrong answers, false pages, missed pages | 0, 0, 0 | 0, 0, 0 |

**The aim that the worst 30 s be 80% of the best is missed over ten minutes.** The cores were 98% busy throughout, and the best stretch came in the ninth minute.
The rate followed the speed of the shared machine, and [allowing for that](overload.md#ten-minutes-at-full-size) gives 74%.

## On separate machines

One run each, on noisy virtual machines of 8 cores. [Capacity](../docs/capacity.md#harborlight) has two thirds of Harborlight, and [the journal](scale.md#the-tables) the tables of the runs below. **Two runs of 1,000 nodes, on seven overloaded machines, did page falsely.**
In the second, every such page [was traced](scale.md#tracing-the-false-pages) to writes that the benchmark itself had queued, and that reached no node. With its pool of connections mended, a third such run had no false or missed page, though some were 11 minutes late, and a fifth of its writes still waited for a connection.

| | Query p99 | |
|---|---|---|
| 6, 12, 24 and 48 nodes of two cores, on 6, 12, 8 and 16 machines | 58, 40, 63 and 202 | Of the worst of 2 to 16 benchmarks. At the limit a node of 48 takes 63 to 77% of the points that one of six does; the aim is 80%. |
| 1,000 nodes on 15 machines, the stand-in | 123 | 25 cores. The three failures pass. |
| 30,000 tenants and 400,000 rules, on 6 machines | 36 | 44 while every tenant is limited. |
| A seventh machine joins, and then one is lost | 64 and 73 | The replicas are in place after 18 and 6 s. |

A false page fails a run whoever is to blame. The report says when each missing point was taken, when it was written to which node, and what came back.

To load a running cluster, give its nodes with `--url` and an address of your own with `--receiver`. `--part 2/4` makes a benchmark one of four, on as many machines, that share the load which the other flags describe.
Each takes some of the tenants and a quarter of the queries, keeps in step with the others, and gives its own report. The largest tenant has a fifth of the load, and is never split.

## Where Tidemark loses

Writes and disk:

- A fleet's write takes about 90 ms, where the rivals take one or two. It waits for the next flush, and for two disks. [A few senders](batching.md#senders-that-wait-for-their-answers) do not wait for it, and take 4 to 11.
- When a node freezes, the last write that it held up ends after about 5 s, where the baseline's ended after 2.3.
- It uses more disk than VictoriaMetrics in its first hours, because of its log.
- Overloaded by many small requests, a node takes far less than it could, down to about a quarter, since [hearing one](overload.md#small-requests-again) costs about half of what storing it does.
- A rush of millions of new series needs cores to spare. With three for each of five nodes, and all of them paused for 3 s, [thousands of writes were refused](limits.md#the-lock-that-stopped-the-log); with eight, none.

Queries:

- A tenant that suddenly uses far more of a node than [its series entitle it to](dashboards-under-load.md#pacing) counts as a flood, and gets little of them while anything else wants them.
- A million series take 0.3 to 1.2 s, depending on the host, which is too long for a dashboard. So is a day of 20,000 series, at 1.4 s.
- Joins of two large sides, `quantile` and `label_replace` [bring every series to one node](../docs/querying.md#what-is-fast). Joins, subqueries and native histograms are timed only [in the journal](joins.md).
- 400,000 rules take about 2.5 cores. Dashboards [are slower](dashboards-under-load.md#rules-that-catch-up) just after they are loaded, and while rules catch up after a failure.
- A tenant that asks for one large panel many times faster than it can be computed gets only a few a second on scarce cores.
- At about 1,000 queries a second the machine is full. Beyond that it sheds queries and loses no write, but writes do slow down, and at four times that rate few answers are prompt.
- On scarce cores, a burst of series or a flood of points or of rules can slow the neighbours' queries by more than the target allows.

Alerts and size:

- When a node that takes writes fails, alerts about missing data wait for its senders: [up to two minutes](#how-late-pages-come), and [five](measuring-page-delay.md#the-last-measurements) with a fault every half minute. That is the price of not paging for late data.
- A node of 48 takes only 63 to 77% of the points that a node of six does, and a write there takes three times as long.

## Not measured

- At full size: a day's range, the backlog of ten minutes of overload, and the stand-in alone for more than two minutes.
- More than 4 million points a second for longer than ten minutes.
- The baseline under faults other than one kill and one freeze, or under more load.
- The rivals under floods, higher ingest or 400,000 rules.
- Servers on more than 16 machines.
