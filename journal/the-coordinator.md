# The coordinator's part of a query

Date: 2027-01-08. Status: current.

## The problem

[The wide benchmark](read-benchmark.md) found three kinds of loss that no faster scan could mend.

1. One function without a plan sent all points, or all series, to Prometheus's engine in a sandbox.
2. A join read its whole other side, however narrow the first was.
3. Many groups were merged, sorted and written out on one core.

The invariant of every change here: **a plan gives the engine's answer, with its warnings and errors, or gives up and lets the engine answer.** The random tests ask both, and each new plan has its cases there.

Unless a row says otherwise, figures are of the large set on four cores of a machine that others kept busy. Equal runs differed by up to 1.6 times, so trust only larger ratios.

## More plans

| Shape | How | Before, ms, on 16 idle cores | After | VictoriaMetrics, beside it |
|---|---|---|---|---|
| `count_values`, panel | An aggregator splits each row by its values, and counts | 4,168 | 32 | 202 |
| `sgn` under a sum, panel | One more function of a value, as are trigonometry and dates | 2,443 | 94 | 175 |
| `label_join` under a sum, panel | A stage, like `label_replace` | 605 | 54 | 171 |
| `limitk`, panel | `topk` in which all values tie | 548 | 70 | 174 |
| `sort_by_label`, rule | Sorted after the plan | 422 | 41 | 42 |

- **A scalar is a row without labels.** So `vector` does nothing, and an operator with a scalar is a join `on ()`. We had expected to need a new kind of stage. These queries, `or vector(0)` among them, can now reuse cached steps and share a batch of rules.
- **`@ end()`** is planned anew for each request, with its time written in, and bypasses the cache.
- **`count_values` gives up** at 8 MiB of groups. Each distinct value takes a whole row, so for values that never repeat the engine's sparse series are smaller.
- **The engine's natural order** runs a regular expression twice for each comparison. Ours gives the same results without one, quirks included, since it is not a total order.
- Nodes of the last release know none of the new stages. Until an upgrade is finalized, a plan that has one is left to the engine.

`info`, `fill`, subqueries with `@`, `histogram_fraction` and `histogram_quantiles` still have no plan. None took over 1.3 times VictoriaMetrics's time.

## Narrowing a join

PromQL fails a join if its "one" side has two series with one key, even a key that nothing matches. So copying `pod="a"` to `kube_pod_info` can hide an error.

| Option | Verdict |
|---|---|
| Copy the matchers, and document the difference | No. A panel would work for one pod and fail for all, and a rule would differ from its `promtool` test |
| Remember that a side had no duplicates, until its series change | Not built. It is one more thing kept that must notice every change, and pods change all the time |
| **Copy the matchers, and have the nodes send a hash of each key of the whole side** | Chosen. It reads no point, and keeps nothing. If two hashes are alike, the plain plan runs |

Only a bare selector is narrowed. Under `rate`, a series that is left out could have caused a warning, or the error for equal labels.
The cost: while any key of the side repeats within the range, as after kube-state-metrics has moved, the query runs twice. Rules that are evaluated in a batch or with an outlook are not narrowed.

| Rule, ms | Before | After | VictoriaMetrics, beside each |
|---|---|---|---|
| One pod joined to `kube_pod_info` | 15.4 | 4.0 | 0.3, 0.8 |
| `group_right` to all containers' memory | 19.5 | 3.8 | 2.1, 4.5 |
| Two joins in a row | 17.1 | 9.4 | 3.2, 6.0 |

Listing the keys is most of what is left of the first row. VictoriaMetrics does not pay that.

## Many groups

In a profile of the eleven shapes with most groups, the coordinator had 38% of the processor time, nearly all on one core. Sorting by labels alone had 12%.

- `Labels.Compare` passes over the shared beginning eight bytes at a time. Its share fell from 10.6% to under 2%.
- Groups are divided between cores by their hash. Each core reads all entries and skips those of others, so nothing is copied, and the nodes need no new format.
- `histogram_quantile` no longer decodes and sorts its buckets first. Each core decodes one histogram at a time, and hands Prometheus's function only the three buckets that decide, unless some counts may need mending.
- Large vectors and listings are written out on several cores, as graphs were.

The quantile of 117,000 buckets that are not summed first fell from 1,729 to 526 ms as a panel, and from 611 to 146 as a rule. A ratio of two sums by container fell only from 406 to 362, and from 119 to 75.
The later run had the busier machine. We did not time these four changes one by one.

## A small panel's fixed cost

On six nodes, a panel of one host spends about a fifth of its time in system calls and a seventh in Go's scheduler. The scan takes 5%, and gzip 6%. On a loaded node, the states and encodings of groups were 17% of all bytes allocated.

- Those states and encodings now come from pools.
- A node keeps the last thousand short expressions parsed. Parsing was 6% of a small query on one node.
- A call to the node itself that no hedge could replace needs no goroutine and no timer.

Together, on ten small panels, three times in turn:

| Processor ms, geometric mean | | | |
|---|---|---|---|
| Before | 2.88 | 3.80 | 4.10 |
| After | 2.55 | 3.44 | 3.37 |
| After, with the compressor below | 2.00 | 2.96 | 3.17 |

### A compressor of our own lost (2e8a5e64)

Gzip took three to six times as long as making the JSON. We wrote a DEFLATE encoder that looks for repeats only after quotes, with one fixed code in which digits are short, and guessed that it would be four times as fast.

| For each value | The library, ns | Ours | The library, bytes | Ours |
|---|---|---|---|---|
| Rates | 98 | 76 | 12.4 | 12.9 |
| Long graphs of rates | 188 | 77 | 12.5 | 15.4 |
| Gauges | 50 | 52 | 6.7 | 8.0 |
| `up` | 11 | 35 | 0.6 | 4.3 |

It saved 6 to 22% of a panel, for up to seven times the bytes and 230 lines. We removed it.

### Not built: the read together with the probe

A new cluster of six nodes has two sets of three replicas, so a panel makes five probes and one remote read. Joining them saves one call of six and one round trip.
But the probe is what steers a read away from a node that has just stalled. Without it first, up to a third of the panels at that moment would wait for a hedge.

## The stand-in's tail is not here

The stand-in's dashboard p99 did not move. It is made by the panels of 1,000 to 10,000 series. We asked 308 of those with `stats=all`, of six loaded nodes on four cores:

| Mean ms | Whole | Probe | The slowest call | Its time on cores | Merging |
|---|---|---|---|---|---|
| All | 7.6 | 0.6 | 4.9 | 2.0 | 0.2 |
| The slowest tenth | 15.4 | 1.5 | 10.1 | 3.6 | 0.4 |

Almost none was hedged. A series takes 4.5 µs, and most of a slow call passes off the cores.
Twice as many workers for a call changed nothing there (7.7 and 15.3), nor on the small set (3.5, 3.4 and 3.1 ms against 2.9, 3.8 and 3.0), so `scan.Workers` is as it was. With many idle cores that may differ.

## A trap in the benchmark

In a folder of `--keep` that was 35 minutes old, the node found its series in the indexes on disk, which took 70% of a query of one pod. So compare only fresh folders. The figures after narrowing are of such an old one.

## Where it ended

This is one round of c5cd159c, with the faster scans of the same day, on fresh folders and four cores of a crowded machine. None of the 610 answers was wrong or refused.

| VictoriaMetrics's time over ours | Target | Measured | In processor time |
|---|---|---|---|
| Small | 1.5 | 1.21 | 1.78 |
| Large | 4 | 2.21 | 2.38 |

Nineteen queries took over twice its time. The worst were the listing `handlers` (106 times), a native histogram's sum (11) and the list of metrics (6). One pod joined to `kube_pod_info` took 0.85 ms against 0.34.

The guess for `handlers` was that the budget of kept selections was full. It was wrong: at half scale the listing took 34 ms with 25 of 128 MiB in use. Asked alone, its first call took 10 ms, the second, which builds the kept selection, 34 ms, and the later ones 0.4 ms.
The benchmark does not time the first call, and ends a round after 30 ms, so a single round times only the building. With two rounds that is still half of the median of processor time. Three rounds leave it out. A user does pay it, once.

Some rules of the small set take 3 ms on one core. A scan chooses its number of workers by the points in the window, not by how long they took. Going by the time is the next thing to try.
