# Earlier benchmarks

Date: 2027-01-01. Kind: record. Status: replaced by [the benchmarks](../docs/benchmarks.md).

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

## The benchmarks before 0.3

"Now" and "the present code" here mean the commits that each part names.

On one 32-core machine, Tidemark takes 300,000 points a second for 5 million series, and keeps three copies of them, on about 4 cores and 7 GiB. Meanwhile 99 dashboard queries in 100 are answered within about 30 ms.
This page says how that was measured, what happens on larger and harder loads, and where Tidemark loses.

These figures are older than [the latest bug fixes](README.md#bugs). "Now" and "the present code" mean the code from before them. Each bug's page says what its fix cost.

### The load and the method

`tidemark-lab bench` starts six nodes, fills them with an hour of history, and then runs a load that we call *the stand-in*:

- 1,000 tenants of very different sizes, with 5 million series in all;
- 300,000 points a second, in about 4,800 requests;
- 15,000 alert rules, and hosts that die or cross a threshold, for which pages must come;
- 50 dashboard queries a second, over the last hour. Nine in ten read one host or one service, one in ten reads 1,000 to 10,000 series, and one in 200 reads 100,000.

Every answer is checked. A query is timed from when it was due, and counts as a timeout if it fails or is marked incomplete. A wrong answer, a false page or a missed page fails the run.
Cores and memory are those of all six nodes together. *p99* is the time that 99 in 100 stay within. [The journal](benchmarking.md) says how the checks work.

    make build
    bin/tidemark-lab bench --no-cache --warmup 35s --duration 60s --scenario kill --scenario-duration 20s --recovery 6s

That takes four minutes. On a laptop, add `--scale 0.05 --nodes 3`.

`--irregular` makes the fleet [untidy](irregular-fleet.md), with long labels, churn, uneven timestamps, failed scrapes, and senders that split or shuffle a scrape. `--format` has the agents send another protocol than remote write 1.

### Results

*Now* is `6cfb43b`. [Later work](benchmarking.md#cheaper-writes-and-queries-on-the-stand-in) took the cores from 5.1 to 4.1, p99 from 36 ms to 29 and memory from 6.7 GiB to 7.1, in shorter runs on another machine. *Before* is `b60e70b`, the code as it was before the work that led to release 0.1.0. They ran in turns, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else.
**The results cache was off,** since the older code has none. Each figure is the median of the three runs, with the worst run in brackets.

| While all is well | Now | Before |
|---|---|---|
| All queries, median | 3.7 ms (4.7) | 4.6 ms (6.0) |
| All queries, p99 | 28 ms (39) | 45 ms (49) |
| One host, p99 | 7 ms (12) | 14 ms (20) |
| 1,000 to 10,000 series, p99 | 85 ms (85) | 89 ms (92) |
| 100,000 series, the slowest of 16 | 103 ms (162) | 118 ms (123) |
| A write is acknowledged, median | 44 ms (46) | 87 ms (94) |
| A write is acknowledged, p99 | 76 ms (79) | 154 ms (163) |
| A rule's window is evaluated after its end, p99 | 16.6 s (16.6) | 16.5 s (16.5) |
| Cores | 4.8 (5.5) | 5.7 (6.3) |
| Peak memory | 6.8 GiB (6.8) | 6.8 GiB (6.9) |
| Disk for each point and copy, logs included | 5.8 bytes (5.8) | 5.5 bytes (5.5) |

| With one node of six killed for 20 s | Now | Before |
|---|---|---|
| All queries to the other nodes, p99 | 32 ms (42) | 54 ms (150) |
| Writes to the other nodes, p99 | 604 ms (701) | 1,219 ms (1,357) |
| The slowest of the run's 87 pages, from its incident | 98 s (102) | 155 s (157) |

In the six runs, none of 39,000 answers was wrong, and no page was false or missed.

The machine's host was busier during two of the older code's runs, so the table flatters the change in queries and cores. In the one pair that it treated alike, the query p99 fell from 34 ms to 28, and the cores from 5.3 to 4.8.
With a node dead, that pair's p99 rose from 27 ms to 31. The gains in writes and pages showed in every pair. [The journal has every run](benchmarking.md#against-b60e70b).

One more run, on another such machine, had the later bug fixes up to `a616a2a`, and the cache on, as it is by default. It gave a query p99 of 32 ms and a write p99 of 75, on 4.9 cores and 6.7 GiB. The slowest panel of 100,000 series took 69 ms.

### Against VictoriaMetrics cluster

**This comparison was made with the code called *Before* above, and has not been repeated.** It had the same load on another machine of the same size, so don't set its figures against those above.
Both kept three copies, and ran in turns, three times each. Again the worst run is in brackets.

![Dashboard p99, cores, memory and write p99 of both systems](../docs/images/against-victoriametrics.svg)

| | Tidemark, before | VictoriaMetrics cluster 1.150 |
|---|---|---|
| All queries, median | **3.8 ms (3.9)** | 7.7 ms (8.1) |
| All queries, p99 | **29 ms (30)** | 255 ms (259) |
| One host, p99 | **10 ms (12)** | 39 ms (51) |
| 1,000 to 10,000 series, p99 | **65 ms (69)** | 343 ms (432) |
| 100,000 series, the slowest of 16 | **96 ms (143)** | 1,700 ms (1,797) |
| A write is acknowledged, median | 84 ms (85) | **0.5 ms (0.5)** |
| A write is acknowledged, p99 | 148 ms (150) | **6.0 ms (6.1)** |
| An acknowledged point is visible, median | **2.2 ms (2.2)** | 30.6 s (30.6) |
| A rule's window is evaluated after its end, p99 | **16.4 s (16.4)** | 60 s (81) |
| Cores | **6.6 (6.7)** | 15.4 (16.0) |
| Peak memory | **6.8 GiB (6.8)** | 34.5 GiB (35.2) |
| Disk for each point and copy, logs included | 5.2 bytes (5.4) | **3.6 bytes (3.9)** |

VictoriaMetrics does not sync a write before it acknowledges it, and hides the newest 30 s by default. Its dashboard values were not checked, since its query language differs.
Both may still have been merging the history, and another load generator once had it at 10.6 cores and 28.6 GiB. The journal has [its flags](benchmarking.md#the-rivals), and [a comparison with a stock Prometheus](earlier-benchmarks.md#against-the-baseline), also of older code.

### Every kind of query

`tidemark-lab reads` loads a made-up Kubernetes cluster into one node, and asks it [about 300 queries](../lab/reads/catalogue.yaml) one at a time, without the results cache: every PromQL function, aggregation and kind of join, as panels and as rules, and the listings.
It checks each answer against Prometheus's engine, times a peer in turns, and prints the worst gaps first.

    bin/tidemark-lab reads --victoria-metrics PROGRAM --keep /tmp/reads --save before.json
    bin/tidemark-lab reads --keep /tmp/reads --match 'large/native-.*/panel' --earlier before.json --profile .

The first takes about 12 minutes on 16 cores. The second reuses its data, compares processor times with it, and writes `large.pprof`. `--seed` gives other data and selections, and `--sets million` a panel of a million series.

| Data, on 16 cores of an idle AMD EPYC machine | Single-node VictoriaMetrics 1.151's time over ours, geometric mean | Our worst query, over its time there | Refused for memory |
|---|---|---|---|
| 15,000 series | 1.13 | 48 | 0 |
| 525,000 series | 1.28 | 45 | 2 |
| A tenth of that, written by a pair of Prometheus servers | 0.48 | 210 | 0 |

These are from one run of `db6d4450`. [The journal](read-benchmark.md) has the method and the ranked gaps.

### Larger and harder loads

These were measured on various commits around release 0.1.0, mostly once, and on busy machines. Each link leads to the commits and the runs.

- **[Five times the series](waiting-for-cores.md#a-sixth-of-harborlight).** On 16 cores of one machine, 25 million series and 1.5 million points a second took 9.5 cores and 21 GiB. With panels of up to 100,000 series, p99 was 48 ms, 65 with a node dead, and 143 while it returned.
- **[Twenty times the series](harborlight.md).** Twelve machines of 8 cores carried 100 million series, 5.4 million points a second, 267,000 rules and 1,000 queries a second for 30 minutes, and used 41 cores.
  Dashboard p99 was 134 to 213 ms, depending on the tenant, and 217 to 399 with one machine dead. With half as much again they took the writes, but not the rules and dashboards as well. [Capacity](../docs/capacity.md) turns this into sizes.
- **[Large panels](waiting-for-cores.md#where-it-ended).** With cores to spare, a panel of a million series takes 0.8 s, or half of that when it is refreshed. With three quarters of the cores busy it takes 1.6 s, or 0.7.
- **[Pages during faults](measuring-page-delay.md#the-last-measurements).** On a small cluster, an alert whose own series had arrived paged within 17 to 21 s at p99 while a node restarted, froze or was lost. One whose data was in doubt took up to 113 s.
  In a storm of faults those figures were 56 s and five minutes. Two runs whose senders were starved of processor time had three false pages between them.
- **[Overload](long-overloads.md).** Offered over three times what it could take for ten minutes, a small cluster stored 24 to 47% as much in its worst half-minute as in its best, in four runs. Four writes of the other tenants failed, as one of them ended. One tenant's flood of points slowed the others' writes by 6% at most in one run on five cores, and doubled their p99 on two.
- **[Months of history](history.md#targets-and-measurements).** On a fast clock, a query of 10,000 series over 30 days took 0.3 s, or 0.8 s with a cold cache. One of 1,000 series over 13 months took 0.2 s, or 0.7 s.

### Where Tidemark loses

- **Writes wait.** A fleet's write takes about 45 ms, where VictoriaMetrics and Prometheus take about one. It waits for the next flush, and for two disks. When a node dies, some writes take 1.5 s.
- **It uses more disk** than VictoriaMetrics in its first hours, because of its log.
- **Pages about missing data come late after a fault,** by up to two minutes, since Tidemark waits for the agents that it may have turned away. With a node killed, [the slowest such page](earlier-benchmarks.md#how-late-pages-come) took 94 s, against 71 from VictoriaMetrics. With over a hundred senders stuck at once, it took 13 minutes.
- **Dashboards need free cores.** We aimed at a p99 of 20 ms on the stand-in, and at 200 ms on twelve machines while one is dead, and missed both.
- **In a long overload its throughput swings** by a factor of two to four, and does worse when very many agents keep retrying.
- **Listing a month's metric names** takes 4 ms, where VictoriaMetrics takes 1.
- **It does not grow in proportion.** In earlier runs, a node of 48 took [63 to 77%](scale.md#figures-for-6-to-48-nodes) of the points that a node of six did.

[Known limits](../docs/known-limits.md) has the whole list.

### Not measured

- The present code against VictoriaMetrics, Prometheus or Tidemark's first version, on the stand-in.
- The present code on the stand-in with a frozen or slow node, floods, 400,000 rules or 1,000 queries a second. [Earlier commits were](earlier-benchmarks.md).
- Long queries on a large node, and Amazon's S3.
- More than 100 million series with dashboards that keep up, and servers on more than 16 machines.

## Capacity before 0.3

"Now" and "the present code" here mean the commits that each part names.

How large a cluster to run. **Two thirds of Harborlight has been measured on twelve machines of 8 cores, and all of it did not fit on them.** The figures for all of it are [worked out from that](#all-of-harborlight).

### Sizing a cluster

With three replicas, for the whole cluster:

| | Allow | Because |
|---|---|---|
| Cores | 1.3 for each million active series | They use 0.41, with a point every 17 s, and 2,700 rules and 10 dashboard queries a second to each million. |
| | 3 more for each further 100,000 rules at 30 s | That is twice what they use. |
| Memory, for `--memory` | 1.5 GB for each million active series, and 2 GiB for each node | Three copies of [230 to 370 bytes](../docs/storage.md#what-a-node-needs), and a node refuses new series from 75% on. |
| | 1 GiB more on each node if there are 400,000 rules | Every node has the whole catalog. |
| Memory, for the kernel's cache | 1.5 GB for each million active series | The last hour is read from it. |
| Disk, without a bucket | 5.2 bytes for each point kept, and on each node 5 GiB for its log, or 320 bytes for each of its series if that is more | Three copies of 1.7 bytes. Keep it under two thirds full, for rebuilds. |
| Disk, with one | The same for two days of points, and the cache | Five hours are in use. The rest lets the bucket be down for a day. |
| The bucket | 1.7 bytes for each point kept | |
| Network between nodes | 90 bytes a point | About 25 to the leader, and a quarter of that to each follower; then blocks and queries. |

The spare cores are for failures, for peaks, and for the nodes that hold more than their share. With fewer of them no answer is wrong, but dashboards get slower, and far slower after a failure.

- **Prefer a few large nodes to many small ones,** one to a machine, with a disk of its own. A round of replication costs much the same whatever it carries, and
  the partitions of one node share theirs. The same load takes [four times the cores](scale.md#figures-for-a-thousand-nodes) on 1,000 nodes as on six. Six is a good least: a lost node's work is then shared by five.
- **Writes wait longer in a larger cluster,** since the leaders take turns: about an eighth of a second from 16 nodes, a quarter from 24 to 32 and a half from 256. A sender with one request at a time may need more shards.
- **Beyond about 50 nodes, give only a few the intake role,** on machines that have processor time to spare, and send dashboards to a few as well. Each intake talks to every leader, and a node that is
  asked about a wide tenant talks to most that hold it. `--roles storage` for the rest does both.
- **Run Linux 6.15 or later on a network that drops packets.** A lost one then costs a query 25 ms, not 200.
- **Partitions are fixed when the cluster is founded.** The default of 512 gives each node ten replicas or more, enough to even out their load, up to 150 nodes.
- **Keep tenants narrow.** A query asks a majority of each of its tenant's partitions how far it has got, even a query for one host. But give a large tenant
  [its `max_series`](../docs/operating.md#resharding-a-tenant) before its first write, so that it gets partitions to match. Resharding it later delays its writes and alerts for minutes.
- **Rebuilding takes time in proportion to the disk,** so with a bucket it does not depend on the retention. A node takes in 128 MiB a second at most. A lost node's replicas go to all the others at once; a new node gets its share alone.

### Harborlight

Harborlight has 30,000 tenants, 150 million series, 8 million points a second, 400,000 rules and, we assume, 1,500 dashboard queries a second. Its largest tenant has a fifth of the series.

#### Two thirds of it, measured

That is 20,000 tenants, 100 million series, 5.4 million points a second in 85,000 requests, 267,000 rules and 1,000 queries a second. Nothing was set for any tenant but its limits.
One query in 200 read 50,000 to 100,000 series, and none read more. The panels showed an hour, of which the cluster held 35 minutes at the start and all at the end.

Twelve virtual machines of 8 cores each ran one node of 0cbe6aa, with `--memory 21GiB`. Their network is a tunnel, which took 7 of the 96 cores and adds milliseconds to every round trip. Some of their processors are half as fast as others.
`tidemark-lab bench` ran in thirteen parts. The two largest tenants had one each, and a range is over ten of the others. **This is one run,** of 30 minutes. [The journal](harborlight.md) has the command and the other runs.

| | 20 minutes, all is well | 3 minutes with a machine dead | 7 minutes from its start |
|---|---|---|---|
| Cores used by Tidemark | 41 | 39 | 43 |
| Memory, GiB, with each node at its peak | 90 | 84 | 92 |
| Queries over 200 ms | 0.4% | **2.2%** | 0.5% |
| Dashboard p99, ms | 134 to 149 | **217 to 271** | 134 to 154 |
| The same, for the second largest tenant and the largest | 166, **213** | **335, 399** | 196, **268** |
| The heaviest panel's median, ms; for the largest tenant | 72 to 117; 182 | 91 to 158; 276 | 72 to 179; 290 |
| Queries marked incomplete; timed out | 0; 0 | 0; 0 | 0; 0 |
| Write p99, ms; for the largest tenant | 270 to 283; 305 | 309 to 351; 340 | 273 to 294; 300 |
| Windows evaluated after, p99, s | 18 | **114** | 18 |

None of 1.8 million answers was wrong. All 1,164 pages came, the latest after 92 s, and none was false. The fullest node had 1.05 times the mean of series. The machine was ready 32 s after its node was started.

**The aim of 200 ms at p99 was missed while the machine was dead, and narrowly by the largest tenant throughout.** The machine that died was the slowest, so the loss of another might cost more.

#### Other shares, on the same machines

| Share | |
|---|---|
| Half | One run of 7e6bb64, of ten minutes with a full hour of history, on 34 cores and 64 GiB. Dashboard p99 was 88 to 107 ms, and 139 for the largest tenant. For three minutes with a machine dead it was 159 to 185, and **204 and 226 for the two largest tenants**; 0.7% of all queries took over 200 ms. No answer was wrong or marked, and all 596 pages came, the latest after 136 s. |
| All | The writes alone held: 150 million series and 8 million points a second took 43 cores and 110 GiB. With the rules and dashboards it [did not hold](harborlight.md#what-stops-all-of-it). At about 62 cores the slower machines were full, dashboard p99 was over a second, and the agents fell behind. |

#### All of Harborlight

This table is one and a half times the two thirds. It has not been run.

| | Used | To allow |
|---|---|---|
| Cores | 62 | 192 |
| Memory | 135 GiB | 225 GB, and 3 GiB a node |
| The kernel's cache | 225 GB | 225 GB |
| Disk, for 15 days | 50 TB | 75 TB |
| Network between nodes | 6 Gbit/s | |

**That comes to 24 machines of 8 cores, 32 GiB and 4 TB,** in three zones, each with `--memory 16GiB` and all roles. To keep dashboards fast while a zone is lost, give each 12 cores.
A lost machine's 2 TB would be rebuilt in a quarter of an hour at best, and a new one would be filled in four and a half hours.

For 13 months, use a [bucket](../docs/storage.md#the-bucket). These figures multiply [what small shards took](history.md#living-through-the-days) on a fast clock: 1.9 bytes a point, downsampled ones included, with 512 partitions and one retention.

| | |
|---|---|
| The bucket | 1.3 TB a day, and 520 TB in all, in 210,000 objects |
| Disks, for the whole cluster | 1 TB in use besides the logs, and 6 TB more for each day that the bucket may be down; then the caches |
| Written to the bucket each day | 2.8 TB: 13,000 blocks in about 170,000 parts, and 13,000 small heads |
| Read from it each day, to check uploads and to merge | 4 TB in 2 million requests |
| Read from it each day, to verify every block once in 30 days | 17 TB in 4 million requests, so keep it where reading is not charged by the byte |
| Other requests each day | 26,000 listings with a small read each, about six small reads for each head, 26,000 deletions, and 17,000 small reads for each node |
| A query with a cold cache | One request for each MiB, and at least one for each block |
| A lost machine, of 24 | About 40 GB to rebuild, which the other 23 can take in within a minute |

Without a bucket the same history is 1.6 PB of disks.

What could make this wrong:

- The two thirds were measured without TLS or a bucket, and with little over an hour of data, so no day's blocks were merged.
- On 24 nodes the leaders take turns, and a write waits longer. A node of 24 [took a sixth fewer points](scale.md#figures-for-6-to-48-nodes) at its limit than one of twelve.
- The largest tenant would have 30 million series, and its panels would cost half as much again to find. A query over a tenth of it would take seconds.
- 2.5 million agents can't each keep a connection to 24 nodes. They need a load balancer that shares connections, which is not counted here.
- In the other direction, a real network would give back a fourteenth of each machine.

### Other shapes

These were measured on earlier commits, and [the journal has their tables](scale.md#the-tables): from 6 to 48 nodes, a thousand nodes, 30,000 tenants that are all over their limits, a node lost or added, and a backup and its restore.
[Benchmarks](../docs/benchmarks.md) has the figures for one machine.

## A sixth of Harborlight on a busy host

A sixth of [Harborlight](../docs/capacity.md#harborlight) is 25 million series, 1.34 million points a second, 67,000 rules and 250 queries a second. `ad301aeb` ran it three times on 16 cores of a 32-core machine, whose host was busy. **Two runs failed,** and were cut off at 420 s.

| Cores that the host withheld | Cores used | GiB | Dashboard p99, ms | Write p99, ms | False pages | Missed pages |
|---|---|---|---|---|---|---|
| 11 | 15.2 | 22.4 | 1,697 | 30,791 | **205** | **76** |
| 5 | 12.1 | 19.4 | 757 | 12,827 | 0 | **17** |
| 3 | 10.8 | 18.7 | 65 | 219 | 0 | 0 |

No answer was wrong. The cut may explain the missed pages. **The false pages [have not been traced](bugs/a17-false-pages-on-a-starved-host.md).** Their likeliest cause, writes that queue in front of slow nodes, is fixed.

On another machine `8159ec6b` took 10.4 to 11.1 cores and 21 GiB, with a dashboard p99 of 45 to 53 ms. So in health 0.3 shows no gain in cores or dashboards at this size. With a node dead, its third run had a p99 of 61 ms, against 243 to 404.

## The page of benchmarks before 0.5

These sections stood in the manual until [the figures of 0.5](figures-of-0.5.md) took their place.

### Results

Three programs ran in turns, **only twice each**, on a 32-core AMD EPYC virtual machine, with the results cache off. Both runs are shown. [The journal](figures-of-0.3.md) has every run and command.

| | 0.3 (`2c278c6a`) | Before 0.3 (`8159ec6b`) | First version (`8d60165`) |
|---|---|---|---|
| Cores | 3.3, 3.3 | 4.4, 5.6 | 9.9, 9.5 |
| Peak memory, GiB | 7.5, 7.4 | 7.2, 7.4 | 15.2, 14.6 |
| Dashboard p99, ms | 35, 32 | 30, 77 | 794, 662 |
| Slowest panel of 100,000 series, ms | 59, 68 | 75, 282 | timeout, 9,699 |
| Write p99, ms | 79, 78 | 74, 113 | 541, 201 |
| Disk with logs, bytes a point and copy | 5.5, 5.4 | 5.7, 5.7 | 5.4, 5.4 |
| A node killed: dashboard p99, ms | 22, 24 | 22, not kept | 485, 670 |
| A node killed: write p99, ms | 79, 80 | 496, not kept | 992, 1,009 |

**Go by `8159ec6b`'s first run.** Its second had a busy host, and was cut off with 15 pages missing. No other run missed a page, and none paged falsely or answered wrongly.

### Five times the series

A sixth of [Harborlight](../docs/capacity.md#harborlight) is 25 million series, 1.34 million points a second, 67,000 rules and 250 queries a second. Two programs ran it in turns, three times each, as six nodes on 16 cores of such a machine.

| | `f2904852` | 0.4.0 (`9bd76629`) |
|---|---|---|
| Cores | 6.9 to 7.3 | 11.2, 11.6 |
| Peak memory, GiB | 14.8 | 18.7, 19.1 |
| Dashboard p99, ms | 34 to 39 | 62, 76 |
| Write p99, ms | 158 to 169 | 214, 241 |

**One run of 0.4.0 failed,** while its host withheld over five cores, and [a run of newer code](where-the-time-goes-again.md#the-same-changes-on-one-machine) has failed in the same way. No other run answered wrongly, paged falsely or missed a page. [The journal](the-cost-after-narrow-tenants.md) has every run.

### Against VictoriaMetrics cluster

**This is earlier code (`b763ee3`), on another machine.** Both kept three copies of the stand-in, in turns. These are medians of three runs, with the worst in brackets.

| | Earlier Tidemark | VictoriaMetrics 1.150 |
|---|---|---|
| Dashboard p99, ms | 29 (30) | 255 (259) |
| Cores | 6.6 (6.7) | 15.4 (16.0) |
| Peak memory, GiB | 6.8 (6.8) | 34.5 (35.2) |
| Write p99, ms | 148 (150), synced | 6.0 (6.1), not synced |
| Disk, bytes a point and copy | 5.2 (5.4) | 3.6 (3.9) |

Its dashboard values were not checked, and [another load generator](earlier-benchmarks.md#against-victoriametrics-cluster) once had it at 10.6 cores and 28.6 GiB.

### Every kind of query

This asks one node 305 queries, checks them against Prometheus's engine, and times single-node VictoriaMetrics 1.151 on those that it answers alike:

    bin/tidemark-lab reads --sets small,pair --rounds 3 --settle 15s --seed 7 --victoria-metrics PROGRAM

| **One run** of `a0f3f417` | Cores | Its time over ours, geometric mean | Our worst query, over its time |
|---|---|---|---|
| `small`: 15,000 series | 8 | 1.46 | 6.4 |
| `pair`: 48,000, from two Prometheus servers | 8 | **0.82** | 13.7 |
| `large`: 525,000 | 16 | 2.64 | 8.4 |
| `million`: one panel | 16 | 19 (7,017 ms over 369) | |

None of our answers was wrong or refused. `ea298d91` has 1.57 to 1.61 on `pair`, in [three runs](a-healthy-pair-reads-one-half.md#results) on 14 cores, and is slower on 23 of the 188 queries that take it over 5 ms.

### Where Tidemark loses

- **Writes wait** for the next flush and for two disks. In one run on a busy machine, `--prompt-writes` halved the median, for 48% more cores.
- **It uses more disk** than VictoriaMetrics in its first hours, because of its log.
- **Some reads are slower** than there: a pair's series, sums of native histograms, and listings of names.
- **Pages about missing data come late after a fault.** With a node killed, the oldest window waited 106 s.
- **Dashboards miss our aim** of 12 ms at p99, and are no quicker than in `8159ec6b`.
- **It needs free cores.** In [single runs with 30,000 tenants](thirty-thousand-tenants.md#results) on a busy machine, a lost zone took p99 to 93 ms from 48% busy, and to 234 ms from 58%. From 72%, it had not recovered 130 s after an outage.
- **It does not grow in proportion.** With earlier code, a node of 48 took [63 to 77%](scale.md#figures-for-6-to-48-nodes) of the points that a node of six did.

### Not measured

Release 0.3 was not measured against VictoriaMetrics's cluster, or with `--irregular` at the stand-in's size.
Floods, long overloads and months of history have only [earlier figures](earlier-benchmarks.md). Long queries on a large node, and Amazon's S3, have none.
