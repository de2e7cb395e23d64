# Joins, subqueries and native histograms on the nodes

Date: 2027-01-01. Status: current, but calling Prometheus's `rate` for each step of a native histogram has mostly been replaced by [columns](histograms-in-columns.md).

**Problem.** A sixth of 2,422 public dashboard expressions are joins to `kube_pod_info`, `a / b`, `and`, `unless`, or aggregations of them. [Plans](push-down.md) already kept these from
Prometheus's engine, but every series of both sides was sent to the coordinator, decoded, sorted and joined on one core. That took six to eighteen times as long as a plain sum of the
same series, and `stats` still called it `fused`. Subqueries and native histograms went to the engine.

A series is placed by a hash that includes its name, so two series that match are seldom on one node. Something has to move.

## Options for joins

| Option | |
|---|---|
| Sum below the join: `sum by (pod)` on the nodes, then multiply | Not built. It has Prometheus's bits only if the other side is exactly 1, and hides the error that PromQL owes for duplicate series. |
| Place series without regard to their names, so that `a / b` is local | Not built. A tenant that puts everything in the name, as Graphite's users do, would have one partition. It does nothing for `kube_pod_info`. |
| Shuffle: the nodes exchange rows by the hash of their key | Not built. It is the only way to spread `a / b` over the nodes' links and memory. But a reply could no longer be hedged or replaced by itself, and that is what keeps a stalled node from showing. |
| **Broadcast the small side** | Won where there is one. An info metric is constant, so an hour of it encodes as a dozen bytes beside the labels that the join needs. |
| **Gather, and join on all the coordinator's cores** | Won for two large sides. Rows stay encoded in the replies until a worker takes them. |

The two winners are one piece of code: a hash join that is a stage of a pipeline, fed with points on a node and with rows on the coordinator. It replaced the old join.

**Which of the two?** A broadcast needs a second round of calls, which would be wasted on one host's panel. Remembering each query's size would be one more estimate to go wrong. Instead the first
round asks for both sides, and a node that finds more than 256 KiB of the large side only counts it. A small query is done in one round. For a large one the coordinator now knows both sizes, and moves the fewer bytes.

**Duplicates.** PromQL fails a join in which two series give the same result. On different nodes, and under a sum, nobody would notice. So each match sends a hash and its run of steps, about 11 bytes,
and the coordinator looks for an overlap. With that check removed, `TestLargeJoinsAndSubqueriesEndOnTheNodes` fails.

## Subqueries

A subquery turns a row back into points and applies a window, so it is one more stage. Over a selector it runs on the nodes, and over an aggregation on the coordinator.
A kernel refuses a series that would keep a core for more than a few milliseconds. For a long subquery over a sum, that would have sent all the points beneath the sum to the engine, which is far worse than before.
So such a subquery is recognised beforehand, and stays with the engine as it was.

## Native histograms

A second set of kernels for histograms would have had to match Prometheus's handling of schemas, zero buckets and resets to the bit. Instead a node calls Prometheus's `rate` for each step, and splits the result into one row
of floats for each bucket. The existing exact sum, its encoding and its accounting do the rest, and the engine gets one histogram for each group. This covers only the sum of a `rate` or an `increase`.

## Figures

`BenchmarkDashboards` and `BenchmarkNativeHistograms`: three nodes in one process on eight cores of a busy machine, with an hour at 241 steps. A metric has 21,000 series, and there are 7,000 pods.
Milliseconds, the best and the median of three alternating rounds.

| | Before (fbfa381) | After (bddae1a) | Path |
|---|---|---|---|
| A plain `sum by` of a rate, which did not change | 31, 43 | 32, 32 | fused |
| The same `* on (namespace, pod) group_left (node) kube_pod_info` | 380, 397 | 61, 64 | fused |
| A gauge joined to `topk by (pod) (1, max by (pod, node) (kube_pod_info))` | 643, 662 | 168, 171 | fused |
| `and` | 207, 232 | 38, 39 | fused |
| `unless` | 255, 271 | 36, 38 | fused |
| `sum by (namespace) (max_over_time(rate(...)[10m:1m]))` | 1,157, 1,229 | 38, 40 | fused |
| `sum by (namespace) (used / size)` | 554, 572 | 210, 240 | gathered |
| `count((size - used) / size < 0.1)` | 898, 967 | 317, 340 | gathered |
| `sum(used > 500 or size)` | 583, 646 | 221, 240 | gathered |
| `quantile(0.5, used)`, which is still on one core | 289, 309 | 327, 328 | gathered |
| `histogram_quantile` of a sum of 500 native histograms' rates | 768, 851 | 151, 212 | mixed |

On three real nodes, a sum of 25,700 rates took 41 to 51 ms alone, 89 to 117 ms joined to one series for each host, and 52 to 60 ms with `and`. All three gave the same bits.

A surprise: with the join on the nodes, the `topk` row still took 307 ms, and most of it was the `topk`. It built a heap for each pod and step, although hardly any pod has two series.
A group is now ranked only once it has more than k.

## What is left

- `a / b` is five times a ratio of sums, and is bounded by the coordinator's link and memory: 100,000 series on each side are 400 MB for an hour. Only a shuffle would cure that.
- `quantile` and `label_replace` of many series still use one core. `stats` now calls all of these `gathered`. [Both have been mended since](waiting-for-cores.md#label_replace-quantile-and-a--b).
- 100,000 random queries, half of them on clusters where a node defers from its third series, found one difference from Prometheus. If a comparison with `bool` takes a name from its partner by `group_left (__name__)`,
  Prometheus remembers that the name was to be dropped, and drops it in a `last_over_time` of a subquery around that. We kept the name, and at first only took that shape out of the random test. Such a join is now left to Prometheus's engine, and the shape has a test of its own.
