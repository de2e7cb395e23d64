# Large scans, and what a results cache could gain

Date: 2027-01-01. Status: current, but the decision against a results cache [has been reversed](dashboards-under-load.md), and the loops are now [in vector instructions](vector-kernels.md).

**Problem.** 100,000 series should take 200 ms and a million 500, on few cores. [Exact answers](exact-answers.md) had made `sum(rate(...))` dearer, from 2.0 to 2.8 µs a series.

**Where it goes.** On real nodes an hour at 241 steps cost about 6 µs a series for a sum of gauges, and 9 for a sum of rates. In a profile of both, 47% was reading points from files and memory, 18% adding rows to
sums, 14% the windows, 11% building labels and picking the group's, 5% prefetching, and 4% reading the clock to see whether a turn was over. So a million series are six CPU-seconds, and 500 ms needs twelve free cores.

## The kernels

- Prometheus's rate has five divisions a step, and three of them only turn milliseconds into seconds. Two multiplications and an addition give the same bits for any time under 50 days. `shortSeconds` has the argument, and a test.
- A plain selector searched for both ends of each window, and looked for counter resets. It needs one end and no resets.
- The clock is now read once in several series.

Microseconds for one series (`BenchmarkSeries`), the fastest and the median of nine alternating runs on a busy machine:

| | Before | After (ce6ef57) |
|---|---|---|
| `sum(rate(x[5m]))` | 3.05, 4.05 | 2.55, 3.42 |
| `sum(x)` | 1.48, 2.08 | 0.98, 1.36 |

That wins back about two thirds of what exactness cost a rate. A cheaper test for huge values in the exact sum gained nothing (0.56 against 0.59 µs a row), and was dropped. Vector instructions might
save a tenth of a scan, but need a second copy of the sum in assembly, and were not tried.

**On real nodes** (three of them on eight cores of a busy machine, one run, three tries a second apart), a sum of the rates of 25,700 series took 41 to 51 ms. A sum of 257,000 series took 368, 336 and 1,338 ms.
Scaled up, 100,000 series just meet their 200 ms, and **a million miss their 500**. We did not find out why the third try was slow.

## Reusing the steps behind the watermark

A refreshed panel could keep its old steps and compute only the newest. To be exactly right, every partition would have to remember, for each tenant, the oldest timestamp written or deleted since any log index that a cache might hold.
Rules write behind the watermark all the time, and so do backfills. Retention moves the other end.

Before building that we measured the most that it could gain, by asking a running cluster for the whole hour and for only its last four steps. Microseconds on cores for each series, from `stats=all`, five alternating tries:

| | The whole hour | Only the newest steps |
|---|---|---|
| `sum by (region) (rate(...[5m]))` of 25,056 series | 8.1 to 9.5 | 3.4 to 3.9 |
| `sum by (region) ({job="agent"})` of 250,560 series | 5.9 to 6.8 | 2.8 to 3.1 |

Finding a series, its labels and its newest points costs 3 µs however few steps are wanted. So a perfect cache would gain a factor of 2 to 2.6 on an hour, and only for a panel that comes back to the same node with the same
text and aligned steps. That does not pay for state in every partition and a new way to give a stale answer, so we built none. [We changed our minds later](dashboards-under-load.md#the-results-cache).
