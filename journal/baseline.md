# The baseline

Date: 2027-01-01. Kind: record. Status: current.

The first commit at which a whole cluster ran is **`8d60165`**. It has the log, the pointer-free head, decimal chunks,
watermarks and rules, but no push-down: every query fetches raw series and runs in Prometheus's engine, on one core.
Later work is measured against it.

It holds the whole stand-in. This is its first run, on six nodes of an otherwise idle 32-core AMD EPYC virtual machine,
with `tidemark bench --binary OLD --duration 60s --fill-requests 128`.
[The page of earlier benchmarks](earlier-benchmarks.md) has later runs of it, alternating with a current commit.

| 5 million series, 300,000 points/s, 15,000 rules, 50 queries/s | Count | p50, ms | p99, ms | Worst, ms |
|---|---|---|---|---|
| All dashboard queries | 3,007 | 6.5 | 752 | timeout |
| One host | 1,804 | 5.0 | 42 | 380 |
| One service | 882 | 10.5 | 75 | 336 |
| 1,000 to 10,000 series | 307 | 244 | 928 | 1,275 |
| 100,000 series | 14 | timeout | timeout | 11 of 14 took over 10 s |
| Write acknowledged | 285,643 | 42 | 149 | 534 |
| Acknowledged point seen through another node | 120 | 2.5 | 160 | 252 |
| Window evaluated, from its end | 279 | 15,890 | 16,333 | 16,432 |

| | |
|---|---|
| Cores, all six nodes | 12.6 |
| Peak resident memory | 14.3 GiB |
| Filling the hour (1.08 billion points) | 53 s, 20.5 million points/s |
| Disk, with the write-ahead log | 17.0 GiB, 5.4 bytes a point and replica |
| Answers checked; wrong | 5,487; 0 |
| Pages expected; missed; false | 87; 0; 0 |
| From an incident's showing in the data to its page | 30 s at the median, 46 s at worst |

## What it told us to do next

- The engine took 28% of a node's processor time and fetching series for it 9% more, and the largest panel never came
  back. That is the case for push-down and fused loops.
- The Go heap was only about 0.55 GiB a node, so most of the 14 GiB was outside it. It was the whole backfill, still
  sitting in the heads: only age and the size of the log caused a checkpoint. With a third trigger, on unsaved bytes
  (`21522db`), the next run peaked at 5.0 GiB. The price was a slower fill, 79 s.
- The log's loop and applying entries took about 11% each, system calls 8% and Go's scheduler 7%.
