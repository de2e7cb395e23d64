# T349: the usual latency panel takes 75 times as long from delta histograms, such as Datadog's distributions

Area: Tenants, strangers and overload

## How it showed

An outside test of 1a1dfa2e found it. Shown: 3 of 3 runs on real processes; the control, with cumulative histograms twice, passed 3 of 3.

300 hosts send an exponential histogram of 100 buckets for every 15 s. An idle node with 2 cores is asked for `histogram_quantile(q, sum(rate(x[5m])))` over an hour, with a step of 15 s.

| The same observations, sent as | Path | Best of three, in each run |
|---|---|---|
| Cumulative | `mixed` | 0.06 to 0.07 s |
| Deltas | `raw` | 4.5 to 4.8 s |

In one run with Datadog's sketches, it took 0.3 s for 10 hosts, and 5.5 s for 100.

## The cause, as the tester gave it

I am sure of it. `pipelineVisitor.add` in internal/query/scan/pipeline.go returns `kernel.ErrNeedsEngine` for the rate of a delta series that has histograms. All points then travel to the engine, which adds up each series' whole window anew at each step.

## The same mistake elsewhere, and a fix that would end its whole kind

By reading, rules take the same path, and so does `histogram_count(rate(...))`. One delta series sends a whole query there.

Package `buckets` already makes a column of each bucket. Add those up as `AddDeltas` does numbers.

## The fix

`buckets.Splitter` decodes a series' deltas into a column for each bucket, and takes each window's sum as a difference of running sums. Those are exact for counts. Fractions and the sum of the observations go through `sum_over_time`'s kernel.

A window's sum has the coarsest schema of its points, and an SDK chooses each point's schema anew. But the coarsest of a window changes seldom. So the steps are cut into runs of one such schema, and each run's points are decoded straight into columns of that schema.
Reducing a whole series to its coarsest schema would be simpler, but gives other quantiles than Prometheus's functions do.

What columns cannot hold is added up step by step by the engine's own function, but still on the node: `irate`, a zero threshold that changes, and fractions in a finer schema. Only the deltas of an HA pair still travel to the engine.

`go test ./internal/query -bench LatencyPanel`, in turn three times on six cores of a crowded machine, in elapsed seconds:

| 300 hosts, 100 buckets, an hour | Before | After |
|---|---|---|
| One schema | 8.05, 8.86, 5.90 | 0.21, 0.13, 0.18 |
| A schema that changes at every other point | 22.3, 16.9, 14.5 | 0.48, 0.34, 0.45 |

The points of a window that two runs share are decoded twice, which is most of the difference between the rows. The floor is one decoding of 7.8 million counts, or about 0.03 processor seconds, where the first row takes 0.18.

## The tests

`TestALatencyPanelOfDeltasIsComputedOnTheNodes` shows the path. `TestTheNodesAddUpDeltaHistogramsAsTheEngineDoes` compares every bit with the engine's, through gaps, stale markers, changes of schema, fractions and custom bounds.
