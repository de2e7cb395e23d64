# The figures of 0.5

Date: 2027-01-10. Kind: record. Status: current.

Every run behind [the benchmarks](../docs/benchmarks.md), in order. The machines were virtual, with 32 AMD EPYC cores and 128 GiB. Each series had a fresh one that ran nothing else, except where a section says so.
[The figures of 0.3](figures-of-0.3.md) were cut short by time limits and kept too little of each run. So this time each run's report went through `--output`, and was boiled down to one line.

## How to read a line

| Field | |
|---|---|
| `steal` | Cores that the host withheld, over the whole run |
| `fill` | Million points a second while the hour was loaded |
| `q`, `largest`, `w` | All dashboards, the largest panel and writes: median, p99 and worst, in ms. 10000 is a timeout. A run has only about ten largest panels |
| `bad` | Dashboards that were refused or marked, and that failed, of so many |
| `host` | p99 of one host's panel |
| `eval` | p99 of a window's delay, in seconds |
| `B` | Bytes on disk for each point and copy, with logs |
| `after` | p99 of dashboards and of writes in the 6 s after the fault |
| `window` | The longest delay of a window from the fault on, in seconds |
| `unanswered` | Writes that got no answer, and were sent again |
| `delay` | From an incident to its page, over the whole run: median and worst, in seconds |

## The stand-in

    tidemark-lab bench --probes --no-cache --seed SEED --warmup 35s --duration 40s --scenario kill --scenario-duration 20s --recovery 6s --binary PROGRAM

The newest `tidemark-lab` drove all programs. 8d60165 has no `--external-url`, so it ran without `--probes`.

Single-node VictoriaMetrics has no node to spare, so it had `--duration 66s` and no fault, with `--tenant-label --dialect --visible-after 35s`. Its results cache, which ignores `--no-cache`, stayed on. Version 1.151.0 ran as:

    victoria-metrics -retentionPeriod=15d -memory.allowedBytes=16GiB -search.maxUniqueTimeseries=2000000 \
        -search.maxSamplesPerQuery=0 -search.logSlowQueryDuration=0 -search.maxConcurrentRequests=64
    vmalert -rule='RULES/*.yaml' -rule.updateEntriesLimit=0

Its figures include vmalert, which wrote no state back. Its dashboards' values are not checked, but the audits of stored points and the pages are. Its `eval` includes vmalert's default delay of 30 s.

### The first series: 78af6a33

Every run checked 5,194 to 5,322 answers and expected 92 to 105 pages. None had a wrong answer, a false or missed page, a skipped window or a refused write. vmalert logged one error, in its third run.

    8d60165, seed 4101
      steal=0.14 fill=22.7 cores=9.45 GiB=14.64 q=5.4/746.6/9655.8 bad=0+0of1997 host=41.8 largest=9041.5/9655.8/9655.8 w=37/465.1/1034.5 eval=16.3 B=5.39
      killed: cores=9.04 q=6.1/695.1/10000 bad=1+0of1025 w=39.1/1002.5/1494.8 after=552.9,87 window=128 unanswered=192 delay=30.6/150
    9bd76629, seed 4101
      steal=0.01 fill=25.9 cores=3.39 GiB=7.32 q=3.6/35.9/76.1 bad=0+0of1997 host=7.3 largest=42.8/72.7/72.7 w=46.9/81.6/100.5 eval=16.7 B=5.42
      killed: cores=3.12 q=3.9/34.9/96.9 bad=0+0of1026 w=49.3/86.2/118.2 after=24,86.1 window=105.5 unanswered=501 delay=27.5/131.5
    78af6a33, seed 4101
      steal=0.04 fill=28 cores=2.74 GiB=5.82 q=3.2/42.8/120.3 bad=0+0of1998 host=5.4 largest=104.5/120.3/120.3 w=44/75.2/96.4 eval=16.7 B=5.6
      killed: cores=2.43 q=3.5/42.3/119 bad=0+0of1025 w=44.7/77.4/114.6 after=33.1,76.3 window=104.7 unanswered=403 delay=34.7/127.8
    VictoriaMetrics, seed 4101
      steal=0.02 fill=10.8 cores=4.53 GiB=9.79 q=4.8/231.2/583.2 bad=0+0of3341 host=17.3 largest=461.4/583.2/583.2 w=0.7/9.1/51.2 eval=59.5 B=1.17 delay=53.3/78.7
    8d60165, seed 4102
      steal=0.56 fill=20.4 cores=10.51 GiB=14.5 q=6/751.9/10000 bad=0+9of2051 host=18.1 largest=10000/10000/10000 w=37.8/169.8/546.8 eval=17 B=5.39
      killed: cores=9.91 q=6.5/765.7/10000 bad=0+1of946 w=40.3/1083.2/1467.1 after=898.8,128.9 window=127.3 unanswered=339 delay=33/147.7
    9bd76629, seed 4102
      steal=0.13 fill=28.5 cores=3.84 GiB=7.32 q=4.3/31.1/69 bad=0+0of2051 host=7.9 largest=45.1/64/64 w=49.2/85.9/106.2 eval=16.7 B=5.44
      killed: cores=3.51 q=4.5/42.5/103.6 bad=0+0of946 w=51.5/89.2/142.8 after=54.2,86.1 window=105.1 unanswered=437 delay=39.1/125.3
    78af6a33, seed 4102
      steal=0.06 fill=27 cores=3.11 GiB=6.66 q=3.4/35.1/134.9 bad=0+0of2051 host=6.4 largest=89.5/134.9/134.9 w=44.6/76.7/153.7 eval=16.6 B=5.57
      killed: cores=2.6 q=3.6/52.1/134.9 bad=0+0of946 w=45.3/78.5/114.3 after=86.8,80.8 window=105.2 unanswered=392 delay=38.1/131.7
    VictoriaMetrics, seed 4102
      steal=0.02 fill=11.2 cores=5.1 GiB=10.14 q=4.8/270.9/754 bad=0+0of3284 host=17.9 largest=544/727.4/727.4 w=0.7/10.6/47.5 eval=59.8 B=1.45 delay=60.3/75.2
    8d60165, seed 4103
      steal=0.03 fill=25.1 cores=9.73 GiB=14.69 q=5.2/624.3/10000 bad=0+1of2007 host=102.9 largest=8714.9/10000/10000 w=37.1/288.6/555.9 eval=16.9 B=5.43
      killed: cores=8.94 q=5.8/760.3/9621.1 bad=0+0of979 w=38.4/1027.2/1534.2 after=760.3,66.8 window=128.6 unanswered=232 delay=28.8/150.2
    9bd76629, seed 4103
      steal=0.02 fill=29.5 cores=3.66 GiB=7.38 q=4/32.7/88 bad=0+0of2008 host=7.5 largest=41.1/88/88 w=48.1/83.8/101.6 eval=16.6 B=5.43
      killed: cores=3.39 q=4.4/32.1/73.7 bad=0+0of978 w=50.9/87.9/169.6 after=36.1,86.1 window=106.3 unanswered=281 delay=26.8/132.5
    78af6a33, seed 4103
      steal=0.02 fill=26.4 cores=2.65 GiB=5.89 q=3.2/33.2/123.4 bad=0+0of2008 host=5.6 largest=101.5/123.4/123.4 w=43.9/75/99.8 eval=16.6 B=5.59
      killed: cores=2.52 q=3.4/32.8/133.1 bad=0+0of978 w=44.8/77.1/127.3 after=35,76.4 window=106.2 unanswered=436 delay=36.8/126.5
    VictoriaMetrics, seed 4103
      steal=0.46 fill=10.6 cores=5.3 GiB=10.23 q=5.6/357.4/857.2 bad=0+0of3271 host=19.3 largest=587.1/857.2/857.2 w=0.8/11.2/85.3 eval=59.4 B=1.16 delay=50.3/82.4

**We expected dashboards to have gained, and their p99 has not.** Against 9bd76629, cores fell by a quarter, memory by a fifth and the median dashboard by a fifth. But the largest panel took 2.0 to 2.5 times as long in every round.
That is [the price of narrow tenants](narrow-tenants.md): one node reads what several did. It had been seen on a busy machine, and these runs confirm it on a quiet one.

One node of VictoriaMetrics, with one copy, took more cores and memory than six of ours with three. It took a fifth to a quarter of our disk for each copy, and so less than a tenth in all.

### The last series: 8741c36c

The manual's table is this series, with the first version's column from the one above. It has the later work on scans and selections (9901e906), which was meant to win back some of the largest panel. A few fixes came after it and are in no run. One of them, 0ffa17ff, is on the path of queries.
No run of Tidemark had a wrong answer, a false or missed page, a skipped window or a refused write, of 5,283 to 5,459 answers and 94 or 95 pages.

    8741c36c, seed 4501
      steal=0.02 fill=25.1 cores=2.66 GiB=6.12 q=3.4/51.5/189.9 bad=0+0of1926 host=5.7 largest=105.5/189.9/189.9 w=44/75.4/99 eval=16.6 B=5.58
      killed: cores=2.4 q=3.6/46.4/138.3 bad=0+0of1004 w=44.9/76.8/98.7 after=51.3,78.8 window=106.1 unanswered=298 delay=33.2/125.5
    9bd76629, seed 4501
      steal=0.03 fill=28.4 cores=3.6 GiB=7.35 q=4/37.2/83.2 bad=0+0of1926 host=7.4 largest=40.7/46.2/46.2 w=47.9/83.6/106.7 eval=16.7 B=5.46
      killed: cores=3.16 q=3.8/36.1/120.7 bad=0+0of1005 w=48.8/85.6/168.9 after=38.5,86.6 window=105.3 unanswered=374 delay=28.9/133.9
    VictoriaMetrics, seed 4501
      steal=0.27 fill=11.4 cores=5.65 GiB=10.01 q=5.4/293.7/1153.4 bad=0+0of3226 host=27.7 largest=501.5/935.2/935.2 w=0.8/12.2/93.2 eval=59.8 B=1.5 delay=60.8/82.5
    8741c36c, seed 4502
      steal=3.38 fill=18.5 cores=3.53 GiB=6.14 q=5/96.5/669.7 bad=0+0of1926 host=28.2 largest=125.4/669.7/669.7 w=52.9/117.1/416.9 eval=16.7 B=5.73
      killed: cores=2.42 q=3.6/68.6/218.8 bad=0+0of984 w=45.8/82.9/134.6 after=33.1,85.3 window=106.4 unanswered=40 delay=31.3/128.7
    9bd76629, seed 4502
      steal=2.29 fill=18.7 cores=4.23 GiB=7.36 q=5.1/44.8/132 bad=0+0of1926 host=13.4 largest=53.7/132/132 w=52.4/94.6/141.1 eval=16.6 B=5.44
      killed: cores=3.71 q=5/43.6/115 bad=0+0of985 w=52.7/91.1/147.3 after=27.3,88.4 window=105.2 unanswered=392 delay=28.4/126.8
    VictoriaMetrics, seed 4502
      steal=0.43 fill=10.7 cores=4.35 GiB=10.19 q=4.5/257.9/575.2 bad=0+0of3228 host=14.4 largest=464.6/575.2/575.2 w=0.7/8.8/48.8 eval=59.7 B=1.18 delay=64.7/86.7
    8741c36c, seed 4503
      steal=0.06 fill=29.8 cores=2.66 GiB=6.06 q=3.3/34.3/144.7 bad=0+0of2115 host=6 largest=108.8/144.7/144.7 w=44.1/75.1/110.2 eval=16.7 B=5.6
      killed: cores=2.16 q=3.3/34.7/112.4 bad=0+0of1024 w=44.5/75.9/108.5 after=43.2,77.1 window=106.4 unanswered=334 delay=29.2/130.2
    9bd76629, seed 4503
      steal=0.23 fill=25.1 cores=3.43 GiB=7.39 q=3.7/29.3/89.7 bad=0+0of2115 host=7.1 largest=40.6/89.7/89.7 w=46.9/81.5/101.3 eval=16.7 B=5.48
      killed: cores=3.07 q=4/29.3/61.3 bad=0+0of1024 w=49.9/86.2/155.5 after=28.6,87.2 window=105.2 unanswered=477 delay=30.3/134.4
    VictoriaMetrics, seed 4503
      steal=0.03 fill=11.4 cores=4.51 GiB=9.9 q=4.7/225.1/557.3 bad=0+0of3436 host=17.2 largest=470.1/557.3/557.3 w=0.7/9.9/38.5 eval=59.7 B=1.16 delay=62.5/80.9

**The largest panel did not gain here, and dashboards' p99 was worse than 9bd76629's in all three rounds,** by 14, 52 and 5 ms. In the first series it was worse by 7, 4 and 0.5. The two series had different machines and seeds, and a p99 rests on 20 queries, so they do not show that 8741c36c is slower than 78af6a33. Nor do they rule it out.
The host was busy in the second round, and the new code suffered more from that, though it also had more withheld.

**One audit of VictoriaMetrics failed,** with seed 4502: a count of one tenant's points differed. Our line cut the message off before the numbers, so we cannot say whether a point was missing, or only not yet searchable after the 35 s allowed. Its pages were all right. vmalert logged one or two errors in each of these runs, which we did not read.

## VictoriaMetrics's cluster

The cluster's programs could not be installed on the idle machines: Debian has only the single node, conda-forge has neither, and the cluster's tag [was not served as a Go module](benchmarking.md#the-rivals) when we last asked. So they ran on 12 cores of the development machine, which the benchmark shared, while the other 20 were busy (the load average as a run ended was 32, 33 and 18 for ours, and 75, 28 and 123 for its).
The whole stand-in [took VictoriaMetrics 15 cores before](earlier-benchmarks.md#against-victoriametrics-cluster), so this is a fifth of it, with all 50 queries a second. Its largest panel has 20,000 series. A small load counts each process's fixed costs for more, and it has eleven processes to our six.

    tidemark-lab bench --scale 0.2 --no-cache --seed SEED --warmup 35s --duration 40s --scenario-duration 20s --recovery 6s ...

Tidemark had `--probes --scenario kill`. Version 1.151.0-cluster had `--dialect --visible-after 35s --scenario quick-restart`, with a `--kill-command` for one vmstorage and a `--start-command` that does nothing. Each of our tenants was one of its accounts.

| Processes | Flags |
|---|---|
| Six `vmstorage` | `-retentionPeriod=15d -dedup.minScrapeInterval=1ms -memory.allowedBytes=2GiB` |
| Two `vminsert` | `-replicationFactor=3 -memory.allowedBytes=1GiB` |
| Two `vmselect` | `-replicationFactor=3 -dedup.minScrapeInterval=1ms -memory.allowedBytes=2GiB -search.maxUniqueTimeseries=2000000 -search.maxSamplesPerQuery=0 -search.logSlowQueryDuration=0`, with the results cache on |
| One `vmalert` | `-rule.updateEntriesLimit=0`, and an `AccountID` header in each group |

The fault is kinder to it than to us: no client had a connection to the process that died. We did not try other sizes of caches, which might trade its memory for cores, or `-search.skipSlowReplicas`, which may give short answers.
No run had a wrong answer, or a false or missed page. The turns were up to a quarter of an hour apart. Its second run, beside as little other work as ours, has about the figures of its other two.

    62e58808, seed 4201
      steal=0.88 fill=20.8 cores=1.88 GiB=4.13 q=2.9/15.6/30.3 bad=0+0of1930 host=4.9 largest=14.4/26.1/26.1 w=28.4/49.3/64 eval=16.4 B=6.66
      killed: cores=1.45 q=2.6/13.1/18.8 bad=0+0of963 w=27.7/48.4/66.1 after=21.6,57.5 window=106.1 unanswered=161 delay=30.9/131.6
    VictoriaMetrics, seed 4201
      steal=0.24 fill=3.2 cores=4.13 GiB=12.1 q=5.3/124/291.5 bad=0+0of1930 host=22.7 largest=216/291.5/291.5 w=0.4/4.5/23.7 eval=59.8 B=3.78
      killed: cores=6.91 q=9.1/310.9/520.4 bad=0+0of957 w=0.5/13.5/32.8 after=124.8,5.3 window=60 unanswered=0 delay=60.4/85.4
    62e58808, seed 4202
      steal=0.33 fill=22.4 cores=1.84 GiB=4 q=2.8/16.5/29.1 bad=0+0of1950 host=4.3 largest=15.8/22.1/22.1 w=28.1/48.9/67.8 eval=16.5 B=6.64
      killed: cores=1.7 q=3/14.2/21.5 bad=0+0of995 w=28.6/49.3/74.8 after=19.4,50.8 window=106 unanswered=166 delay=36.6/128.4
    VictoriaMetrics, seed 4202
      steal=0.32 fill=3.2 cores=4.53 GiB=12.11 q=6.1/146.1/328.8 bad=0+0of1949 host=28 largest=254.1/328.8/328.8 w=0.5/4.9/15.1 eval=59.8 B=3.74
      killed: cores=6.65 q=7.7/217.5/479.4 bad=0+0of1008 w=0.5/12.6/29 after=65,5.3 window=59.9 unanswered=0 delay=62.4/87.1
    VictoriaMetrics, seed 4203
      steal=1.98 fill=2.7 cores=4.73 GiB=11.82 q=6.3/166.2/305.3 bad=0+0of2040 host=23.9 largest=242.9/299.4/299.4 w=0.5/4.6/14.7 eval=59.8 B=3.7
      killed: cores=7.35 q=9.9/342.1/892.8 bad=0+0of994 w=0.6/14.1/24.1 after=651.7,31.7 window=51.9 unanswered=0 delay=58.7/79.9
    62e58808, seed 4203
      steal=0.50 fill=18.4 cores=1.93 GiB=4.32 q=3/17.1/27.8 bad=0+0of2040 host=4.8 largest=16.2/27.8/27.8 w=28.7/49.9/92.8 eval=16.5 B=6.64
      killed: cores=1.98 q=3.6/20.7/26 bad=0+0of1007 w=30.7/56.2/107.2 after=21.5,50.4 window=106.2 unanswered=154 delay=29.5/130.9

## Every kind of query

    taskset -c CORES tidemark-lab reads --sets SET --settle 15s --seed SEED --victoria-metrics PROGRAM

`large` had cores 0 to 15. Beside it, `small` and `pair` had eight each, and then `million` had those sixteen. So the sets shared the machine's memory and caches, but within a set the two servers took turns on each query. The host withheld 0.02 cores at most.
A lead is VictoriaMetrics's time over ours. The last column has our worst query, with both times in ms. No answer was wrong or refused.

### 63b32885

| Seed | Set | Lead | In processor time | Our ms | Our processor ms | Slower, of those timed | Over twice as slow | Slower, of those that take it over 5 ms | Worst |
|---|---|---|---|---|---|---|---|---|---|
| 4301 | `small` | 1.92 | 3.10 | 1.98 | 2.56 | 34 of 295 | 5 | 2 of 117 | `native-sum/rule` 6.0, 1.1 |
| 4302 | | 1.94 | 3.15 | 1.95 | 2.46 | 34 of 295 | 4 | 2 of 114 | `native-sum/rule` 6.9, 1.8 |
| 4303 | | 1.94 | 3.09 | 1.99 | 2.58 | 33 of 294 | 4 | 1 of 119 | `native-sum/panel` 10.0, 2.9 |
| 4301 | `pair` | 1.38 | 1.42 | 4.52 | 7.96 | 70 of 295 | 5 | 17 of 180 | `native-sum/rule` 7.8, 1.1 |
| 4302 | | 1.33 | 1.39 | 4.29 | 7.56 | 87 of 295 | 6 | 19 of 164 | `native-count/rule` 12.8, 2.4 |
| 4303 | | 1.33 | 1.38 | 4.58 | 8.13 | 81 of 295 | 5 | 23 of 174 | `native-sum/rule` 6.1, 1.1 |
| 4301 | `large` | 2.48 | 2.21 | 10.3 | 23.4 | 33 of 294 | 7 | 6 of 239 | `pod-on-node/panel` 4.4, 0.7 |
| 4302 | | 2.21 | 1.84 | 10.8 | 26.6 | 40 of 293 | 5 | 6 of 232 | `native-sum/rule` 7.5, 1.4 |
| 4303 | | 2.30 | 1.91 | 10.0 | 24.8 | 36 of 293 | 5 | 7 of 230 | `native-sum/rule` 8.0, 2.2 |
| 4301 | `million` | 4.51 | 2.65 | 963 | 9,493 | | | | |
| 4302 | | 4.12 | 2.52 | 982 | 9,743 | | | | |
| 4303 | | 3.95 | 2.40 | 976 | 9,787 | | | | |

**`large` and `million` are worse than in [0.3's one run](figures-of-0.3.md#every-kind-of-query),** which had leads of 2.64 and 19, and 369 ms for the million. That was another machine, so we ran the million again beside 9bd76629, at the same time on 16 cores each, with no peer and `--rounds 5`:

| Seeds 4401 to 4403 | 9bd76629 | 63b32885 |
|---|---|---|
| The panel, ms | 690, 857, 805 | 1,012, 1,051, 827 |
| Processor time, s | 9.5, 11.5, 10.4 | 10.7, 10.2, 8.2 |

So most of the way from 369 ms is the machine's, or older than 9bd76629. The new code still took 3 to 47% longer, for about the same processor time. We have not profiled it.

### 8741c36c

There was time for one more run of two sets, with seed 4601. `small` had a lead of 1.93 at 1.92 ms, and was slower on 32 of 293. `pair` had 1.37 at 4.25 ms, and was slower on 73 of 295. No answer was wrong or refused.
