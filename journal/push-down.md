# PromQL where the data is

Date: 2027-01-01. Status: current, but joins on the coordinator alone [have been replaced](joins.md), and there is now [a results cache](dashboards-under-load.md).

**Problem.** The first read path (80efd05) sent every point to one node and ran Prometheus's engine there. It was right, and at the baseline commit the 100,000-series panel took over ten seconds, and the engine alone 28% of each node's processor time.

**The shape.** Each node computes as much as it can from its own series, in one loop, a *kernel*, and sends only the result. A series becomes a row with one float for each step, with Prometheus's staleness marker where there is no value. A node takes one series at a time through window, scalar operators and aggregation, and sends the groups. The asker merges
them, and does ratios and `histogram_quantile` on the same rows. What has no plan goes to the engine, with each part that has one replaced by a selector over the finished rows; because absence is the staleness marker, the engine gives them back exactly.

Anything odd makes a kernel give up, and the engine answers from the points: a native histogram, a value so large that the order of addition matters, a many-to-many match whose error message we would otherwise have to imitate. Rarer functions
such as `predict_linear` are not rewritten: the node calls Prometheus's own for each window.

**Which Prometheus?** Its corpus is written for an engine with delayed name removal, and the first version (until 94d1f64) turned that on to pass it all. Reading the engine showed that with the flag `rate(a[5m]) > rate(b[5m])` keeps the name `a`, unlike the Prometheus
that people run. So the flag is off, and 55 expressions of the corpus are listed as needing it or start timestamps. For each, the test proves that Prometheus without flags fails it too and that Tidemark answers the same.

**What the tests found.**

- Nine cases wanted the counter-reset hints that Prometheus's storage gives native histograms. Trusting the sender's hints is wrong after a gap, and dropping them failed those cases. They are now worked out from the point before, which is read
  even if it lies outside the range.
- Two kinds of hostile query could take a node down before any budget applied. [They are now weighed first.](hostile-requests.md)
- Random queries against the engine found no difference, in the fixed seeds or in some 90,000 more, except that of a `stdvar` of timestamps, where the order of the series decides the ninth digit.

**A widened tenant** has series in two partitions. At first (until b0e17e8) any query across that moment fell back to raw points, which for the hour after a widening would have broken just the large tenants that get widened. Now the nodes leave out only the steps whose
windows straddle it, and the asker stitches those from a few minutes of points.

**Speed**, on a shared machine. A five-minute rate of one series at 241 steps, added to a sum, took 4.4 µs with jittered timestamps. Three fifths of that was the extrapolation, with its six divisions a step. A call-free loop for the ordinary windows, with one division,
takes 3.0 µs (`BenchmarkSeries`). It could differ in the last bit, which we thought harmless in a graph of a sum. [It was not](exact-answers.md), and the loop now divides as Prometheus does. A cache of the last window's factor, tried first (c6f97ac), helped only series with no jitter at all, and is gone.

A wrong guess: when the class of 1,000 to 10,000 series showed a higher p99 than the 100,000-series query, we suspected the merging of many groups, and gave the cores shared tables. The stats of slow queries then showed the real cause. `sum by (service)`
has hundreds of series in its answer, and writing and compressing them on one core took as long as the cluster took to compute them: 15 ms in the median, and up to 66, at a tenth of the stand-in. Large answers are now encoded and deflated in pieces,
side by side.

**The shapes that the benchmark never asks.** Its panels are all sums and ratios, so it could not show what a join costs. We timed thirty expressions of the kind found in dashboards for hosts and Kubernetes,
and some took 20 to 100 times as long as the plain sum of the same series. Handing the engine finished rows was not enough: it works one step at a time, and so builds and matches a vector of every series 241 times.
On rows, two series are matched once. Functions of one value went to the nodes, and joins, set operators, `quantile` and `label_replace` became parts of a plan.

An hour of 22,000 series (3,700 for `timestamp`) on three nodes that shared four busy cores. Milliseconds, the median and the worst of three alternating rounds, each the better of two tries:

| | By the engine | On rows (3caae8e) |
|---|---|---|
| `sum by (region) (rate(a[5m]))`, which did not change | 52 (64) | 56 (57) |
| `sum by (os) (rate(a[5m]) * on (instance) group_left (os) info)` | 5,967 (6,493) | 386 (467) |
| `sum by (region) (rate(a[5m]) and on (host) up == 1)` | 2,826 (2,928) | 271 (285) |
| `sum by (region) (rate(a[5m]) or irate(a[5m]))` | 3,877 (5,509) | 559 (581) |
| `quantile by (region) (0.99, rate(a[5m]))` | 1,345 (1,446) | 220 (332) |
| `sum by (r) (label_replace(rate(a[5m]), ...))` | 666 (1,049) | 267 (274) |
| `sum(ln(a))` | 2,967 (4,440) | 63 (84) |
| `max(time() - timestamp(up))` | 485 (677) | 11 (12) |

`changes` and `resets`, which every panel of restarts uses, were among the borrowed functions and went through each window in full. Counted once for the series, `sum(resets(a[1h]))` fell from 1,125 (1,666) to 34 (46).

In a join, what is left is carrying every row to the asker. A sum could be taken below some of these joins, but that is exact only for finite values and would hide the errors that PromQL owes for duplicate series, so we did not try it.
84,000 more random queries, with these shapes among them, found no difference from the engine.

**Since then** [joins, subqueries and native histograms](joins.md) have moved to the nodes. There is [no result cache](large-scans.md).
