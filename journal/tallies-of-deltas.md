# Deltas that add up, and retries that do not

Date: 2027-01-08. Status: current.

## The problem

The Collector's `statsd` receiver exports each client apart, with the same start time and time to the nanosecond, and with nothing that names the client. The first delta of a millisecond stayed. Others got 400 if their value differed, and were taken for retries if not.

**The invariant:** a point is the sum of the distinct deltas that were acknowledged for its series and millisecond. A delta is its value, start time and time, and its number among the equal ones of its request.

## The options

| Option | Why not |
|---|---|
| The leader remembers deltas, and logs the new sum | A new leader has forgotten them, and would count a retry twice. Files and blocks would need "the last stays" beside "the first stays". |
| The same memory in the partition's state | It needs a horizon, beyond which a backlog is refused, and must follow deletions and forgotten series alike on all replicas. It needs "the last stays" too. |
| Store the second delta a millisecond later | It needs that memory as well, and `irate` would divide by a millisecond. |
| A hidden series for each further delta | It multiplies series, and every query must merge them. |
| Store the set of deltas as the point, and add them up when it is read | Chosen. |

Only the last was built. A *tally* rides where a histogram's bytes do, so the batch, the log, the head and the chunks needed no new field. Where points of one time meet, in `Normalize`, tallies are joined as sets.
That is idempotent and associative, so retries, changes of leader, restarts, merges and deletions need no code of their own. The leader's memory of origins is left only for cluster version 8.

## With a real Collector

Collector 0.165, with an interval of 3 s. Twelve clients on three loopback addresses each sent 30 increments of two counters, one by 1 and one by the client's number. The true counts are 360 and 2,340. Each figure is one run against one node.

| Settings | 8159ec6b | With tallies |
|---|---|---|
| None | 30 and 186, and 20 requests dropped | 30 and 2,340, and 20 warnings |
| `enable_ip_only_aggregation` | 120 and 668, and 12 dropped | 120 and 2,340, and 12 warnings |
| A batching exporter | 360 and 2,340 | 360 and 2,340 |
| The same, with only the first counter | 30 | 360 |
| `ignore_host` | 360 and 2,340 | 360 and 2,340 |

The counts with tallies stayed the same when the node was paused, killed and restarted, and when a proxy turned the answers to three stored requests into 503.
Batching is exact only while one interval's exports share a request, so the docs give `ignore_host`.

The second checker's story `deltas` races pairs of deltas on three nodes through seven faults, among them a wipe and a kill of all. All of its 1,442 checks held, in one run.

## What it costs

`BenchmarkSealedDeltas` has an hour of 1,000 series at 10 s, of whose deltas half are 0. These are three runs on a crowded machine.

| Stored as | Bytes for each point in a block | ns to read one |
|---|---|---|
| Numbers | 1.35 | 10 to 11 |
| Tallies | 7.78 | 126 to 139 |

That is a high price, and only OTLP's deltas pay it.

We meant to drop the times when a period is sealed, and keep them only for each series' last five minutes. That loses acknowledged deltas. One may join a tally in the next period, or in another incarnation, after the cut. If either part is then sealed as a plain number, the first stays and the rest is gone.
Letting a delta add to a sealed number would count a late retry twice. A sound way needs an entry in the log after which no tally before some time is joined, and a merge of all blocks and incarnations up to it.
Columns for the values and times in a chunk would win back much of the speed with no such rule. Neither is built.

## What failed first

A restore sent each tally as its sum. `TestARetryOfDeltasIsNeverTakenForAConflict` then got 400 in the restored cluster, for the retry of a delta that another had been added to. Backups and restores now carry tallies as they are. An export still has only their sums.

## Choices that could have gone the other way

- **A delta's identity leaves out the rest of its request.** With it, the first two rows above would be exact, because the clients' other counter differs. But a retry that a Collector has batched or split anew would count twice, and a count would depend on unrelated metrics.
- **Equal resources in one request add up, unless they name one process.** An SDK never exports the same bytes twice, so for it they are [a retry](bugs/q13-retry-in-one-batch.md).
- **A join keeps deltas that do not count,** such as a number among histograms, and stops at the first point that is no tally. Otherwise joining only the later points, as a snapshot does, could drop a delta that had counted.
- **The warning is OTLP's own,** a partial success that rejects nothing. It is left out if the partition has any cause to hold the tenant's watermark, or the intake has itself sent the batch twice. Answers and alerts do not show it.

## How it was attacked

We ran the real Collector again once alerts waited by sources, and paused and killed the node. The counts were those of the table, and the stock settings still got their warning. One tenant whose first answers were lost as well counted 30 for 360, and got no warning in its 40 s.
[Y9](bugs/y9-deltas-of-one-series.md) has the second reading of the limits.
