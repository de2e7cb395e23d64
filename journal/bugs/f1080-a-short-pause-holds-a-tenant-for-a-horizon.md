# F1080: a node's pause of five seconds held some tenants for a whole retry horizon

Area: Late data

## How it showed

`real-rolling` failed with seed 1100006. After its pause of 5 s, one tenant of four had seven pages up to 90 s after their windows, where 27 are allowed. No request had failed, and no page was false or lost.
The tenant's history of alerts gave the reason: "some agents can get through again, and have yet to retry".

## The cause

A source whose only request lies at the paused node falls silent. A silence so brief is awaited about as long again, unless a failure explains it, and then for a horizon. The node's loss is no failure, since it is taken back when the node wakes. But it still counted, in two ways:

- A tick applied its reports before its heartbeats. The woken node's first has both the request and the news that it has missed none.
- Taking the loss back put the newest rough span in its place. That was the span of the probes which hung at the same node, and which otherwise explains nothing.

## The fix

Pauses are taken back before the reports, and hanging probes never count as a failure. If they go on to fail, or another node was lost, the wait is as long as before.

Fifty tenants each wrote every 5 s through HAProxy, and one node of three was paused for 5 s. Each row is one run.

| Program | Tenants that were still held after 20 s |
|---|---|
| 3650af9d | 7, for over 80 s |
| cebd2269 | 6, likewise |
| With the first change alone | 7. Its unit test passed, because that had no probes |
| With both | 0 |

That left a source which was heard at another node before the paused one woke. From cluster version 10 on, taking the loss back also shortens the brief silences that had been put down to it, unless a late point or another failure has followed.

## The test

`TestASourceThatAPausedNodeSilencedIsAwaitedOnlyIfRequestsMayHaveFailed`, which fails without either change. `TestASourceThatIsHeardElsewhereFirstIsNotAwaitedForANodesPause` fails without the third.

A second reader went through the fix without running it. Taking a pause back twice in one tick does nothing the second time, and hanging probes that then fail still hold by their own span.
