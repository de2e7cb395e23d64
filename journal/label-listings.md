# How to list labels among a million dead series?

Date: 2027-01-01. Status: current.

**Decision.** A listing without matchers goes by the labels, and not by the series. On disk, each index has a row for every distinct label and name, with the span of its series' lifetimes.
In memory, one series that lived in the range is enough to list a label, so the oldest and the newest are tried first.

## The problem

With 300,000 dead series, listing metric names took 111 ms, against 1 ms for both rivals. Every listing read every series and took its labels apart.
Series are dead in two ways. Those that ended hours ago are only in blocks. Those that have just been backfilled stay in memory for 20 minutes, however old their points are.

## Options

- **Skip through the postings,** from one value to the next. It needs no new rows, but postings have no times, so a block that is partly in the range would have to be read whole or listed whole. Not built.
- **A row for each label.** Kept. It made blocks of one point a series, the worst case, 4% larger. A label counts as present between its first and last series in a block, even across a gap, which Prometheus's API allows.
- **A lifetime for each label in memory.** Every write would have to update all the labels of its series. Not built.
- **The latest lifetime of each 64 slots of the series table,** to pass over dead series without reading their records. Dropped at first: in two pairs of runs the hour's pods went from 26.0 and 24.3 ms to 22.5 and 19.5 ms,
  which was not worth a step on the path of every point. I had expected most of the time to be there. As much was in reading the index's own list of series. It came back in 7ee2981, when the hour's pods still missed their target.
- **Merging the nodes' sorted lists,** where all their items had been sorted again, and accounting for memory 64 items at a time. Kept, but not measured apart from the one before.

## Measured

`BenchmarkLabelsOfDeadSeries` has 10,000 live series and a million dead ones, of 50,000 pods over 30 days, in eight shards. Times are milliseconds on one core of a crowded machine: at first, with the rows of labels, and now.

| Dead series are in | Range | Label names | 20 or 40 metric names | 500 or 50,000 pods |
|---|---|---|---|---|
| Blocks | An hour | 1.1, 0.3, 0.05 | 0.8, 0.1, 0.04 | 0.8, 0.4, 0.4 |
| Blocks | 30 days | 282, 0.9, 0.6 | 433, 0.8, 0.5 | 851, 153, 49 |
| Memory | An hour | 61, 2.5, 2.8 | 56, 17.5, 8.9 | 60, 27.5, 6.3 |
| Memory | 30 days | 146, 2.6, 1.9 | 140, 2.4, 3.2 | 162, 65, 65 |

The same million dead series were then listed from real nodes and from a single VictoriaMetrics (b7ef6cc, built without cgo), in turns, with six cores for each process. Once they had been [lived through](history.md#targets-and-measurements) by four nodes and were in the bucket,
and once they had been backfilled into three nodes 35 s before. VictoriaMetrics was backfilled both times. These are medians of 21 calls over HTTP, in milliseconds, as the range over three rounds or two.

| Range | | Label names | Metric names | Pods |
|---|---|---|---|---|
| An hour | Tidemark, from blocks | 1.3 to 1.4 | 1.2 to 1.3 | 1.4 to 1.5 |
| | Tidemark, just backfilled | 8.3 to 8.8 | 9.0 to 14 | 8.2 |
| | VictoriaMetrics | 0.4 to 0.5 | 0.4 to 0.5 | 1.2 to 1.6 |
| 30 days | Tidemark, from blocks | 3.9 to 4.3 | 3.5 to 4.3 | 42 to 51 |
| | Tidemark, just backfilled | 4.8 to 5.3 | 7.6 to 8.3 | 64 to 66 |
| | VictoriaMetrics | 0.7 to 0.9 | 0.9 to 1.1 | 26 to 34 |

For the hour VictoriaMetrics listed about 1,300 pods, as its index goes by days, where 70 had lived. An earlier run, on a fuller machine and before the last two changes, had 49.5 ms for the hour's pods just after a backfill, and 154 against 54 for the month's.

## What is missed

The targets were 20 ms for an hour, and twice VictoriaMetrics' time for a month. The hour is met. The month's pods take 1.3 to 1.5 times as long as there, or 2.2 to 2.4 times just after a backfill.
**The month's label names and metric names miss, by about 3 ms.** A listing seeks in each of 240 blocks. Remembering each block's names would save that, but would take memory that grows with the retention, and
the 1.3 ms that any listing takes, to ask a majority and then other nodes, is already about twice VictoriaMetrics' whole time. So it was not built.

A listing with `match[]` still reads the series that match.
