# T349: the usual latency panel takes 75 times as long from delta histograms, such as Datadog's distributions

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

The usual latency panel takes 75 times as long from delta histograms, such as Datadog's distributions. It takes plain use.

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

## What has been tried

No fix, since it is a matter of speed alone. `TestALatencyPanelOfDeltasIsComputedOnTheNodes` shows the path.
