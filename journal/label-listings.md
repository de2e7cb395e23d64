# How to list labels among a million dead series?

**Decision.** A listing without matchers goes by the labels, and not by the series. On disk, each index has a row for every distinct label and name, with the span of its series' lifetimes.
In memory, one series that lived in the range is enough to list a label, so the oldest and the newest are tried first.

## The problem

With 300,000 dead series, listing metric names took 111 ms, against 1 ms for both rivals. Every listing read every series and took its labels apart.
Series are dead in two ways. Those that ended hours ago are only in blocks. Those that have just been backfilled stay in memory for 20 minutes, however old their points are.

## Options

- **Skip through the postings,** from one value to the next. It needs no new rows, but postings have no times, so a block that is partly in the range would have to be read whole or listed whole. Not built.
- **A row for each label.** Kept. It made blocks of one point a series, the worst case, 4% larger. A label counts as present between its first and last series in a block, even across a gap, which Prometheus's API allows.
- **A lifetime for each label in memory.** Every write would have to update all the labels of its series. Not built.
- **The latest lifetime of each 64 slots of the series table,** to pass over dead series without reading their records. Built and dropped: in two pairs of runs the hour's pods went from 26.0 and 24.3 ms to 22.5 and 19.5 ms,
  which was not worth a step on the path of every point. I had expected most of the time to be there. As much was in reading the index's own list of series.

## Measured

`BenchmarkLabelsOfDeadSeries` has 10,000 live series and a million dead ones, of 50,000 pods over 30 days, in eight shards. Times are milliseconds on one core of a crowded machine, before and after.

| Dead series are in | Range | Label names | 20 or 40 metric names | 500 or 50,000 pods |
|---|---|---|---|---|
| Blocks | An hour | 1.1, 0.3 | 0.8, 0.1 | 0.8, 0.4 |
| Blocks | 30 days | 282, 0.9 | 433, 0.8 | 851, 153 |
| Memory | An hour | 61, 2.5 | 56, 17.5 | 60, 27.5 |
| Memory | 30 days | 146, 2.6 | 140, 2.4 | 162, 65 |

The same shape of data was then sent to three real nodes and to a single VictoriaMetrics, built without cgo, and listed 35 s later, so with every dead series still in Tidemark's memory.
Both had the same eight cores, on a machine whose load was about three times its cores. These are medians of 21 calls over HTTP, Tidemark's first. The two gave lists of the same lengths.

| Range | Label names | Metric names | Pods |
|---|---|---|---|
| An hour | 6.2, 1.6 | 18.2, 1.5 | 49.5, 2.1 |
| 30 days | 5.6, 2.9 | 8.2, 3.6 | 154, 54 |

## What is missed

The targets were 20 ms for an hour, and twice VictoriaMetrics' time for a month. The hour is met once dead series have left memory, and is missed for pods until then: showing that a label has no live series means testing all its series.
The month is met for label names, and missed for metric names (2.3 times) and pods (2.8 times). In blocks, each of eight shards lists the same 50,000 pods, and most of the time goes on finding those repeats.
A listing with `match[]` still reads the series that match.
