# A wide benchmark of reads

Date: 2027-01-08. Status: current. [A later run](reads-by-kind.md) has newer figures.

## The problem

On [the stand-in](benchmarking.md), dashboards were several times as fast as VictoriaMetrics's. But the stand-in has short labels, even timestamps and a handful of shapes, and those were what we had tuned.
A trial with queries of real dashboards' shapes left a lead of only 1.0 to 1.6, and a loss of three times for a pair of Prometheus servers. So before making reads any faster, we built `tidemark-lab reads`, to time what users have.

Its invariant: **no time is reported for an answer that differs from Prometheus's engine's on the same points.**

## What it does

- **Data.** A seed gives a Kubernetes cluster with cAdvisor, kube-state-metrics, node exporters, an ingress, and applications with classic and native histograms. All series have 80 minutes at 15 s, and a few have three days, which are sealed into blocks.
  cAdvisor has long labels, uneven stamps and no stale markers. The others get stale markers. A tenth of the workloads roll out within the hour, and one pod in 25 restarts.
- **Sets.** `small` has 15,000 series and `large` 525,000. `pair` is a tenth of `large`, written twice. Its halves scrape at different moments, and each misses an eighth of cAdvisor's points, which the other has. `million` is one metric.
- **Queries.** `lab/reads/catalogue.yaml` gives 305 for each set. A test fails if the parser has a function, an aggregation or an operator that it lacks, or if a panel's answer is empty.
- **The check.** Values must agree to one part in 10^12, and times, labels and the order of a `sort` exactly. A pair must give one half's answer, with all of cAdvisor's points. Warnings are not compared, and of `limitk` only the number of series.
- **Timing.** The checked request warms each server up. Then they take turns for three rounds, each of 30 ms or 20 requests, and we take medians. Replies are compressed, and timed to their last byte.
- **The peer.** Single-node VictoriaMetrics 1.151.0, with the flags in `lab/reads/peer.go`: no cache, and for the pair both halves and `-dedup.minScrapeInterval=15s`. It keeps a native histogram as series of buckets, so those queries have a second text.
  Its values are not checked. A query is left out of the means if it refuses, or gives under half or over twice as many rows. That was 10 or 11 of each set.

## Choices

| Question | Chosen | Not chosen, by argument |
|---|---|---|
| Where do right answers come from? | The engine, over points that are a function of the seed and the time. Answers are kept on disk | A real Prometheus, which needs a third load of 170 million points, and must run again for each rerun |
| How to measure processor time? | The kernel's clock of each process, and of its sandboxes | `/proc/PID/stat`, as the stand-in does. Its tick is 10 ms, and most of the small queries take less than that |
| How to seal the history? | Load it with `--block-duration 2s`, and start again with a duration of years | The fast clock, which needs a build with faults. With the default duration, a kept folder's last hour would be in blocks an hour later |
| Time the node that was loaded? | No: always a restarted one, so that a first run and a rerun agree | |

## The baseline

This is one run of `db6d4450`, whose server is that of `d4e525f4`. Both servers and the benchmark shared 16 cores of an idle AMD EPYC virtual machine. The large panels had two rounds. Brackets count the queries.

| Geometric means | VictoriaMetrics's time over ours | Likewise in processor time | Our ms | Our processor ms | Queries where we take over twice as long |
|---|---|---|---|---|---|
| Small | 1.13 (294) | 2.0 | 3.55 | 4.53 | 24 |
| Small with seed 2, stopped before the last 14 | 1.15 (279) | 2.07 | 3.58 | 4.58 | 21 |
| Large | 1.28 (292) | 1.36 | 19.9 | 40.3 | 42 |
| Its panels | 1.47 (137) | 1.54 | 34.1 | 90.4 | 19 |
| Its rules and listings | 1.13 (155) | 1.22 | 12.3 | 19.6 | 23 |
| Pair | 0.48 (291) | 0.60 | 14.2 | 22.4 | 148 |

| | Tidemark | VictoriaMetrics |
|---|---|---|
| An hour's sum of rates, even timestamps: processor µs a series | 7.7 | 38.7 |
| The same, uneven | 14.5 | 38.1 |
| A quantile of 9,768 native histograms, ms | 1,971 | 3,243 |
| A Kubernetes-style rule of 440 series, through the API: processor ms | 6.1 | 8.3 |
| A panel of a million series, ms | 1,020 | 6,739 |

Two large queries were refused for memory, on a node of 16 GiB: the panel `native-count`, and `series-by-job`, which counts all series. No answer was wrong.

### The gaps, worst first

The large set, in milliseconds:

| Query | Gap | Tidemark | VictoriaMetrics | Path |
|---|---|---|---|---|
| `handlers`: one label's values for a metric of 117,000 series | 45 | 18.4 | 0.41 | |
| `native-count`, rule | 25 | 750 | 30.1 | raw |
| `pod-on-node`, rule: one pod joined to all of `kube_pod_info` | 25 | 11.4 | 0.46 | gathered |
| `count-values-few`, panel | 20 | 4,168 | 213 | raw |
| `native-sum`, panel | 20 | 91.9 | 4.7 | mixed |
| `label-names-of-metric` | 19 | 8.3 | 0.43 | |
| `sign`, panel: `sgn` under a sum | 18 | 2,443 | 135 | mixed |
| `times-of-ends`, panel: `ts_of_last_over_time` | 17 | 6,096 | 353 | raw |
| `pod-on-node`, panel | 17 | 11.5 | 0.68 | gathered |
| `native-sum`, rule | 16 | 16.5 | 1.03 | mixed |
| `integral`, panel | 9.6 | 489 | 50.8 | raw |
| `count-values-many`, panel | 8.6 | 149 | 17.4 | raw |
| `sort-by-label`, rule | 8.2 | 422 | 51.6 | raw |
| `metric-names` | 7.6 | 4.6 | 0.60 | |
| `join-group-right`, rule | 7.5 | 29.4 | 3.9 | fused |
| `join-chain`, rule | 6.2 | 25.3 | 4.1 | gathered |
| `metric-names-of-days` | 6.2 | 4.4 | 0.71 | |
| `label-names` | 5.8 | 3.9 | 0.68 | |
| `native-stdvar`, panel | 5.2 | 138 | 26.7 | raw |
| `times-of-ends`, rule | 4.7 | 700 | 148 | raw |
| `native-avg`, panel | 4.2 | 10.5 | 2.5 | raw |
| `label-join`, panel | 4.1 | 605 | 148 | raw |
| `limitk`, panel | 3.9 | 548 | 141 | raw |

The small set has much the same order, under `native-count` as a panel (296 ms against 6.1). So has the pair (2,736 against 13), but there even plain queries of cAdvisor lose: `rate-uneven` as a rule takes 40 ms against 7, and `images-by-substring` 36 against 2.9.

The gaps fall into six groups. The causes are read from the paths and the series counts, and have not been profiled.

1. **A native histogram's count or sum** decodes every bucket, where VictoriaMetrics reads one series of floats. The quantile, which looked the worst row, is already faster than there.
2. **Functions that the nodes lack** send all points or all series to the engine: `count_values`, `sgn`, `ts_of_*`, `integral`, `label_join`, `limitk`, `sort_by_label`, trigonometry and dates.
3. **A join reads its whole other side,** however narrow the first is.
4. **Listings** cost by the series. VictoriaMetrics's 0.4 ms suggests that it keeps the series of a selector in spite of `-search.disableCache`, so a repeated request may flatter it, here and in other narrow queries.
5. **A query of one pod** takes 0.6 to 1.4 ms against 0.3 to 0.8. There are many of these, so they weigh on the means.
6. **Pairs,** in nearly every query.

## What looked wrong, and was not

- **Four panels of the pair matched neither half.** All read `up`, and differed by a step where a target went down or came back, towards 1. That is the documented rule that `up` is 0 only if no half reaches the target. Other series that change at a moment, such as `kube_pod_status_ready`, matched. Our reference was too simple, so a pair's targets are now up or down throughout. Those four are missing from the pair's means above.
- **`sort_by_label_desc` put a series without the label last, and the reference first.** The engine's natural order calls the empty text neither less nor greater than another, so the result depends on the order of its input. The query now selects only series that have the label.
- **A stopped node's folder had blocks in only two of eight partitions.** We blamed the short block duration, and tried the default one and the cut that follows a backfill. That loaded 10 s slower and left no more. In fact a starting node builds again the blocks that no snapshot has recorded, and its metrics then showed all eight. The benchmark now waits for that.

## What it does not show

- A block for each day, or downsampled points. With a block duration of years, one block can span all three days.
- A live node's very mix of memory and files, since the points come in a minute and not in an hour.
- Ingest beside the queries, many queries at once, faults, or the ruler's own path. `tidemark-lab bench` has those.
- Churn and missed scrapes in a pair, where the answer is rightly neither half's.
- The sandbox's children in a profile. Their processor time is counted.
