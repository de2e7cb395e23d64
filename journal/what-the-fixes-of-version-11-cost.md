# What the fixes of version 11 cost

Date: 2027-01-10. Kind: record. Status: current.

**Problem.** The fixes of 0.4 cost 21% more cores, and nobody saw it until the release was out. `make check-cost` is there so that this cannot happen again unseen.

## The check

It runs a 24th of Harborlight on two builds at the same time, each on a quarter of the cores, under one benchmark. Running them in turn would halve the load on the machine, but a shared machine changes from minute to minute.
The stages come from the nodes' own profiler and not from `perf`, which needs root and a matching kernel. The price is that only the first node is profiled, for 30 s:
**a stage varies by a quarter or more between runs,** and only the totals can show a change of a few percent. Profiling all six nodes is the next thing to try.

## 9bd76629 against 38605726

`make check-cost OLD=9bd76629`, three times on 32 idle cores.

| | 9bd76629 | 38605726 |
|---|---|---|
| Cores | 2.29, 2.31, 2.39 | 2.38, 2.35, 2.45 |
| GiB | 5.31, 5.34, 5.29 | 5.69, 5.59, 5.63 |
| Dashboard p99, ms | 13.8, 13.8, 14.2 | 15.5, 14.5, 14.4 |
| Write p99, ms | 78, 81, 80 | 80, 80, 81 |

That is 2 to 4% more cores, and 5 to 7% more memory. "HTTP and admission" and "Raft and its log" were dearer in all three runs. We did not trace the memory. The sweep for overdue series keeps 12 bytes a series on leaders, which is a quarter of it.
A fourth run, of 5e630bd5 on a crowded machine, had the same ratios for cores and memory, and a dashboard p99 of 30 ms against 22.

## The stand-in, with a node killed

9bd76629 and e608e926 ran alternately on another 32-core machine, each under its own benchmark. The newer code's runs waited longer for the host's processors: 26 to 97 s, against 8 to 21.

    tidemark-lab bench --probes --cpus 0-15 --fill 10m --warmup 35s --duration 40s --scenario kill --scenario-duration 20s --recovery 10s

| | 9bd76629 | e608e926 |
|---|---|---|
| Cores | 3.09, 2.94, 3.11 | 3.33, 3.18, 3.25 |
| GiB | 6.43, 6.52, 6.57 | 6.51, 6.51, 6.65 |
| Dashboard p99, ms | 21, 19, 22 | 21, 24, 20 |
| The same with a node killed | 16, 14, 16 | 20, 24, 16 |
| Write p99, ms | 83, 83, 84 | 86, 86, 85 |
| The same with a node killed | 84, 84, 84 | 88, 98, 87 |
| A page's delay, median, s | 32, 37, 33 | 32, 36, 37 |

No answer was wrong, and none of the 87 pages was false or missed, in any run. In all six the windows were still late when the 10 s of recovery ended.
