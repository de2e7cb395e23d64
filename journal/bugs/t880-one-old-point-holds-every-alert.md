# T880: while the bucket is down, one old point holds its tenant's alerts on live points

Area: Tenants, strangers and overload

## How it showed

An outside test of the fixes to overload and access found it. Shown: 2 of 2 runs on a real process; the control and 1a1dfa2e each passed 1 of 1.

A host writes every second, and always gets 204. Two alerts read its last 5 s. The bucket (versitygw) is ended. Another agent sends one point, of another metric, whose block only the bucket has. It gets 503, as documented, and retries.

The host falls sick 5 s later. Neither alert had paged when the run ended, 120 s on. The tenant's watermark stood still, held by `refused`. In the control, and on 1a1dfa2e, both page after 18 s. A neighbouring tenant pages on time.

A lost block had the same effect. So had a bucket that hangs, and its 503 then blamed the replicas.

## The cause

The fix of [A1](a1-a-second-value-is-acknowledged.md) made such a write an ordinary refusal, which says that any of the tenant's points may be missing. But a batch is compared after it is appended, so none of its own are.

**The rule:** a 503 holds only what it can have kept out. Here that is what queues behind the request in its sender.

## The fix

- A leader answers `Uncompared` if it cannot read back a live batch with points behind the watermark, and at the latest after 4 s. The cache goes on fetching for the retry. Such reads have a queue of their own.
- The intake stores the rest of the request, and reports a failure with the reason `uncompared`.
- That trouble awaits only series that have fallen silent and may be the sender's. It holds no series that has never been seen, so aggregates over other senders page on time.
- With short blocks, the check for lagging series met the bucket in its five minutes of history. It now makes do with the points that it can read, if no hole is awaited. We first demanded one at the watermark, but the held watermark itself soon lay in the bucket.
- Early pages replay the windows since the watermark, whose blocks left the disk during the outage. A node now keeps its copies while the bucket fails its readers.

| Option | Why not |
|---|---|
| Acknowledge with a warning | That is A1 again, and remote write has no room for a warning. |
| Answer 503 and hold nothing | The sender's newer points wait behind the request, and their absence would page. |
| Report an ordinary failure | Every aggregate would still wait for a retry horizon. |

## What it costs

The new outcome needs cluster version 10, so until an upgrade is finalized such a write holds its whole tenant. A series that begins in the stuck sender's queue is not awaited. A late live write whose comparison takes 4 to 8 s now needs a retry.

## The tests

`TestOneOldPointHoldsNoAlertOnLivePoints` and `TestASenderThatIsStuckOnAnOldPointIsAwaitedAlone` in `test/cluster` have the two sides of the wait.
