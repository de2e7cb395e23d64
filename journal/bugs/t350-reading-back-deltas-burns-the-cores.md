# T350: two writes of one tenant keep the nodes' cores busy long after their answers, and other tenants' watermarks stop

Area: Tenants, strangers and overload

## How it showed

An outside test of 1a1dfa2e found it. Shown: 3 of 3 runs on real processes; the control, whose deltas share their buckets, passed 3 of 3. The neighbour was harmed in 2 of the 3.

Three nodes have 2 cores each.

1. By OTLP, a tenant sends 26 deltas of an exponential histogram for one millisecond. Each has 10,000 buckets of its own, all within a float's range. That gets 200.
2. By remote write, it sends 500 numbers for that series and millisecond, and tries six times.

The second should get 400, as it does in the control. It gets 503 each time, and the work goes on.

| 150 s after the last answer | Runs |
|---|---|
| All cores of all nodes are busy. Another tenant's watermark is over 140 s old, held by `intake_lost` and `partition_unavailable`. In one run its write also got 503. | 2 |
| Both cores of two nodes are busy. The other tenant is well. | 1 |

In another run, one query of that point took 11 s. The write needs that sum 500 times, so the tester expected an hour and a half, and did not wait for it.

The fixes that T340 proposes would not end this: nothing panics, and no index is out of range.

## The cause

Reading back added up the stored tally once for each point that was sent, and never asked its context, so its timeout did nothing.
One sum took seconds, because Prometheus's `Add` and `Compact` move all later buckets for each one that they insert or remove.

**The rule:** work stops when its caller has gone, and yields by its cost, not by a count of points.

## The fix

- A number and a histogram differ without any sum. A tally that must be added up is so once, and the context is asked for each point.
- `model.AddHistogram` and `model.CompactHistogram` give Prometheus's results in one pass. The first lays out the sum's buckets and its zero bucket beforehand, and leaves the arithmetic to Prometheus.
- `tally.Sum` asks its context after every 4,096 buckets. So a query yields within one tally, and sealing, which compares in the same way, can be stopped.

We did not bound the buckets of a sum, as the tester proposed. That would refuse deltas that the last release stored, and a tally's 256 KiB bounds them already.

## What it costs

One call of `Err` for each point that is read back, which we did not measure. Histograms of up to 512 buckets take the old path. No format changes.

## The tests

`TestManyPointsForOneWideTallyCostOneSumAndCanBeStopped` in `shard`. `TestWideHistogramsAddUpAndCompactAsInPrometheus` in `model` has Prometheus as its oracle, with mixed schemas and zero thresholds. The tester's script passes.
