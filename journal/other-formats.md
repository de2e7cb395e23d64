# OTLP and line protocol

Date: 2027-01-01. Status: current, but deltas as plain numbers [have been replaced](tallies-of-deltas.md), and so have [JSON through generated types](cheaper-decoding.md) and [the 400 for a string field](agents.md).

## Reading OTLP

**Problem.** The usual way is to unmarshal into generated types. An empty point is two bytes on the wire and a large struct in memory: a 1 MiB request of them made
`proto.Unmarshal` allocate 117 MiB, and bodies may have 32. None of that could be charged to the tenant before it was spent.

So protobuf is walked in place, with the walker that remote write already had. For 1,000 gauges with seven labels (`BenchmarkFormats`, three runs on one core of a shared machine):

| | Time | Allocations |
|---|---|---|
| Walked in place, into validated series | 0.30 to 0.49 ms | 7 |
| Generated types, before any conversion | 2.1 to 2.4 ms | 19,030 |
| JSON | 10 to 14 ms | 55,085 |
| Line protocol, with InfluxData's parser | 0.8 ms | 11 |

JSON does go through the generated types, and is then encoded as protobuf for the same walker, so that there is one mapping to get right. It is some 30 times slower,
which was accepted because few senders use it in volume. Its memory is asked for beforehand, from a count of its braces and commas. The "slim" types keep gRPC out of the program.

**A bomb that takes no memory.** Both formats state labels once for many series. The batch bounds what it keeps, but a resource with a thousand attributes makes every point
invalid, and an invalid series is not kept: millions of tiny points would each spell out all the labels and be dropped. The labels of dropped series now have a bound of their own.

## What a request means

- **Resource attributes all become labels.** Prometheus keeps only `job` and `instance`, and puts the rest in `target_info`. Then two hosts without `service.instance.id` write the same series,
  and nothing tells their points apart. Too many labels is an error that someone sees; merged series are not.
- **Deltas were refused at first,** and are now [stored as they are](#deltas). Adding them up needs state for each series at one intake, and a request sent again after a 503 would count twice. Stored raw, they would make `rate` wrong in silence.
- **Bad points get 400, not a partial success.** OTLP would answer 200 with a count of rejected points. Tidemark's promise is that 2xx means all is stored, whatever the format. Senders
  retry neither, and log both.
- **A string field gets 400**, by the same promise, and its neighbours are stored. The price is an error in Telegraf's log until the field is excluded.
- **A line without a timestamp is stamped on arrival**, so a retry may store it twice. Remembering bodies would not help: the retry may reach another node, and `up value=1` sent twice on purpose is two points.
  Refusing such lines would break the first thing that anyone tries with `curl`.

## Deltas

**Problem.** Many OpenTelemetry setups send only changes, and were turned away. A delta must count once however often and in whatever order it arrives, and people expect `rate` to work on a counter.

| Option | A retry or a late point | `increase` | Other queries |
|---|---|---|---|
| Add them up at the intake, as the Collector does | Needs one owner for each series. A late point is dropped, or changes every total after it | Extrapolated | A running total |
| Store them raw, as Prometheus can | Stored once | Wrong in silence: each fall is a reset | `sum_over_time` is exact |
| Store them raw, and make running totals as they are read | Stored once | Leaves out each window's first change, and has no answer for one point | The value depends on where the read began |
| **Store them raw, and let the three functions of counters add them up** | Stored once | Exact | `sum_over_time` is exact |

We reasoned this out, and built only the last. SDKs send nothing for an interval without events, so windows with one point are common, which rules out running totals.
The label `__temporality__` marks such a series. It is visible, so that the meaning survives an export, and a sender that changes its temporality starts a new series.
One bit of the series' ID repeats it, so the nodes need not look at labels to choose the function, and know not to read downsampled points. Sums of floats are still done on the nodes.
`irate` and exponential histograms go to Prometheus's engine, which is slower for many series.

## Exemplars

**Problem.** They were dropped, which broke the link from a graph to a trace, and accounted for most of our failures in the compliance suite for remote write. They must be replicated, bounded and deletable, and few requests have any.

| Option | For | Against |
|---|---|---|
| In the batch, beside the points | One entry and one wait | Every series of every request grows by a slice's header, and the sorter, the batch and the leader's checks all learn of them. The bound would be for each partition |
| As hidden series | Retention, blocks and deletion come free | They would count as series, and look like senders that keep stopping to the watermark |
| As metadata is, in the background | No wait | "Written" would be a guess |
| **In the tenant's first partition, once the points are stored** | Requests without any do no more work. One exact bound for the tenant | A request with exemplars waits for a second commit, and a busy tenant's all go through one log |

Only the last was built. If the second commit failed, the request at first still succeeded, since a 503 would hold the tenant's alerts for the sake of a trace's ID. That lost acknowledged data, and since [D34](bugs/d34-acknowledged-exemplars-were-dropped.md) it gets 503.
The store is in every snapshot of its partition, which is why it is limited to megabytes. Prometheus also keeps only its newest, in memory.

## Compliance

We ran prometheus/compliance (at 67b8327) from outside the repository, once, against three nodes.

| Suite | Before | Now | Prometheus itself |
|---|---|---|---|
| Remote-write receiver | 142 of 205 | 204 | 203 |
| PromQL | 538 of 539 | 539 | The reference |

The one failure is deliberate: the suite wants a body in gzip refused, and we accept it. For PromQL we made three hours of data with the suite's names, since its demo servers are out of reach, and brought it in with `tidemark import`.
That is other data than gave 538, so the difference is not a gain. Two queries expect the label name `~invalid` to fail, which stops the suite against Prometheus 3, so we compared their answers instead.
A tenant that was given the same data twice, as the two halves of a pair, also passed all 539.
