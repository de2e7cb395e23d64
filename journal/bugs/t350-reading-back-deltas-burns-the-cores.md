# T350: two writes of one tenant keep the nodes' cores busy long after their answers, and other tenants' watermarks stop

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

Two writes of one tenant keep the nodes' cores busy long after their answers, and other tenants' watermarks stop. It takes a rare combination (but any tenant that may write can do it at will, in 270 kB). No test shows it yet.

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

In another run, one query of that point took 11 s. The write needs that sum 500 times, so I expect an hour and a half. I did not wait for it.

The fixes that T340 proposes would not end this: nothing panics, and no index is out of range.

## The cause, as the tester gave it

By reading. `comparison.compare` in internal/shard/conflicts.go calls `standsFor` for each point that was sent. That adds up the stored tally each time, and the loop never looks at its context.

`sumHistograms` in internal/model/tally uses `FloatHistogram.Add`, which I take to insert new buckets one by one. The intake then tries other leaders, so the work spreads. A tenant may have two read-backs at a node, or one for every two cores if that is more.

## The same mistake elsewhere, and a fix that would end its whole kind

`SumTallies` cannot stop or yield within one tally either.

Compare kinds before adding anything up, sum a tally once, and check the context for each point. Merge buckets in one pass, and bound those of a tally's sum.

## What has been tried

No fix has been tried yet.
