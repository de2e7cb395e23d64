# The figures of 0.3

Date: 2027-01-08. Kind: record. Status: replaced by [the benchmarks](../docs/benchmarks.md).

Every run behind [the benchmarks](../docs/benchmarks.md), in order. The clusters ran on 32-core AMD EPYC virtual machines with 128 GiB, a fresh one for each series of runs. Their hosts had other guests.
*Withheld* cores are the time that a machine's processors waited for the host's, over the run's length.

We planned three runs of each program, on the regular and the irregular fleet, and against VictoriaMetrics's cluster. Runs took longer than we had reckoned, so the regular fleet got two and the irregular none. That version of VictoriaMetrics's cluster could not be had.

## The stand-in

The command is in [the benchmarks](../docs/benchmarks.md#the-load-and-the-method). The `tidemark-lab` of 2c278c6a drove all three programs, by `--binary`. 8d60165 has no `--external-url`, so it ran without `--probes`.
The host withheld 0.2 cores over the two old programs' first round and 5.2 over their second, and 0.3 and 0.02 in the runs of 2c278c6a.
The `kill` lines are shortened. Nothing was refused, and all had `recovered=0`, since windows were still late after the 6 s allowed.

    8d60165, round 1
    kill: after_query_p99=620.47 after_write_p99=162.26 oldest_window_s=127.51 queries_failed=0 query_p99=484.69 write_p99=992.22 writes_unanswered=354
    query=793.9 host=238.6 service=164.2 tenant=923.5 largest=10000.0 write=540.5 evaluation=17180 points/s=299914 cores=9.85 GiB=15.16 bytes/point=5.42 wrong=0 false=0 missed=0
    8159ec6b, round 1
    kill: after_query_p99=27.71 after_write_p99=75.67 oldest_window_s=111.67 queries_failed=0 query_p99=22.04 write_p99=496.46 writes_unanswered=406
    query=30.4 host=7.2 service=10.6 tenant=82.5 largest=75.4 write=73.8 evaluation=16669 points/s=299988 cores=4.42 GiB=7.20 bytes/point=5.71 wrong=0 false=0 missed=0
    2c278c6a, round 1
    kill: after_query_p99=25.15 after_write_p99=82.47 oldest_window_s=106.32 queries_failed=0 query_p99=22.47 write_p99=79.13 writes_unanswered=471
    query=35.1 host=7.7 service=10.9 tenant=69.6 largest=59.1 write=78.5 evaluation=16606 points/s=300015 cores=3.28 GiB=7.52 bytes/point=5.46 wrong=0 false=0 missed=0
    8d60165, round 2
    kill: after_query_p99=665.39 after_write_p99=238.65 oldest_window_s=131.05 queries_failed=1 query_p99=670.05 write_p99=1008.84 writes_unanswered=356
    query=661.9 host=22.9 service=121.3 tenant=848.2 largest=9698.9 write=200.9 evaluation=16675 points/s=299824 cores=9.52 GiB=14.55 bytes/point=5.42 wrong=0 false=0 missed=0
    8159ec6b, round 2, cut off at 300 s
    query=76.9 host=40.0 service=50.6 tenant=119.2 largest=282.4 write=113.4 evaluation=16711 points/s=299896 cores=5.63 GiB=7.41 bytes/point=5.71 wrong=0 false=0 missed=15
    2c278c6a, round 2
    kill: after_query_p99=27.43 after_write_p99=82.59 oldest_window_s=106.37 queries_failed=0 query_p99=23.75 write_p99=80.47 writes_unanswered=301
    query=31.6 host=7.2 service=10.6 tenant=82.0 largest=67.9 write=77.7 evaluation=16663 points/s=299673 cores=3.26 GiB=7.42 bytes/point=5.44 wrong=0 false=0 missed=0

In the one round that the host treated alike, cores fell by a quarter and write p99 at a death to a sixth. Dashboard p99, write p99 in health and memory were all a little worse. One later change to the server, c9e35bae, is in no run.

Midway through the work, 3650af9d and cd2f843f ran three times each:

| | 3650af9d | cd2f843f |
|---|---|---|
| Cores | 4.40, 4.85, 4.95 | 3.41, 3.40, 3.46 |
| Dashboard p99, ms | 20, 21, 29 | 23, 26, 21 |
| With a node dead | 30, 34, 41 | 30, 37, 40 |
| Write p99 then | 904, 795, 872 | 82, 82, 83 |

## A sixth of Harborlight

    timeout 420 tidemark-lab bench --probes --scale 5 --cpus 0-15 --serve-arg=--memory=7GiB --mix host=600,service=295,tenant=100,large=5 \
        --qps 250 --rules 66667 --interval 16800ms --fill 15m --warmup 40s --duration 45s --scenario kill --scenario-duration 20s --recovery 15s

Three runs of ad301aeb took 451, 444 and 337 s, with 10.7, 4.8 and 3.1 cores withheld. **The first two failed,** and were cut off. Only the third's `kill` line was kept.

    query=1697.0 host=1323.8 service=1348.0 tenant=2499.6 largest=0.0 write=30790.5 evaluation=175216 points/s=882972 cores=15.18 GiB=22.43 bytes/point=5.37 wrong=0 false=205 missed=76
    query=756.9 host=723.0 service=756.3 tenant=1007.1 largest=0.0 write=12827.3 evaluation=20221 points/s=1217104 cores=12.11 GiB=19.44 bytes/point=5.44 wrong=0 false=0 missed=17
    kill: after_query_p99=104.3 after_write_p99=256.65 dashboards_s=0 oldest_window_s=110.87 queries_failed=0 queries_refused=0 query_p99=61.24 recovered=0 windows_s=17.04 write_p99=213.58 writes_not_retryable=0 writes_refused=0 writes_s=0 writes_unanswered=3444
    query=65.2 host=34.8 service=42.4 tenant=95.3 largest=0.0 write=219.0 evaluation=17230 points/s=1339382 cores=10.80 GiB=18.74 bytes/point=5.37 wrong=0 false=0 missed=0

Both failed runs were already behind with their writes before the kill. **The 205 false pages [were not traced](promise-check-with-sweeps.md#false-pages-that-were-not-traced).** Our mistake was to keep only three lines of each run. No older program ran on that machine, so these runs cannot tell a busy host from a regression.

Before that, the same load without `--probes` ran alternately on another machine:

| | 8159ec6b | bc355a31 |
|---|---|---|
| Runs that ended within 330 s | Three | **One of three.** Two were cut off with no output. |
| Cores | 11.05, 10.52, 10.40 | 9.79 |
| GiB | 20.95, 20.55, 20.90 | 19.13 |
| Dashboard p99, ms | 53, 45, 45 | 112, with tenants held in health (evaluation p99 67 s) |
| With a node dead | 404, 348, 243 | 78 |
| Write p99 then | 933, 674, 679 | 201 |

So at this size the new code finished two runs of six in the time allowed, and the last release three of three. This needs repeating on a quiet machine, with no time limit.

## Every kind of query

One run of a0f3f417, with a seed that nothing was tuned to. `large` and `million` had 16 cores, while `small` and `pair` had 8 others of a machine that was otherwise nearly idle.

    worst_gap=13.7 small_lead=1.46 small_processor_lead=2.78 small_mean_ms=2.33 small_processor_ms=3.18 pair_lead=0.818 pair_processor_lead=1.22 pair_mean_ms=4.95 pair_processor_ms=8.16 queries=610 unlike=21 refused=0 wrong=0
    worst_gap=8.38 large_lead=2.64 large_processor_lead=2.63 large_mean_ms=7.07 large_processor_ms=18.1 even_us=3.99 uneven_us=6.27 native_ms=219 rule_ms=2.74 queries=305 unlike=12 refused=0 wrong=0
    worst_gap=0.0526 million_lead=19 million_processor_lead=7.28 million_mean_ms=369 million_processor_ms=5047 million_ms=369 queries=1 unlike=0 refused=0 wrong=0
