# Z27: a leader with an old limit evicted exemplars that had been acknowledged

Area: Old copies of the catalog, and late calls

## How it showed

`exemplar_bytes` was raised, with 200, while the partition's leader was split from the catalog. 100 exemplars came through another node, and ten through the leader's own intake. Only 99 were left, in a store with room for thousands.

## The cause

The fix of [Z11](z11-old-exemplar-limit.md) takes the larger of the intake's limit and the leader's. Here both were old.

## The fix

A change of `exemplar_bytes` is bound to the tenant's partitions before it gets 200, as one of the lateness is since [Z6](z6-old-lateness.md).

One replica may still miss the change, and be elected. So a new leader takes no exemplars until it has [inherited](z14-elected-with-old-settings.md) what was bound, as it takes no points.

## The tests

`TestALeaderWithAnOldLimitEvictsNoExemplars`, on real processes, is the first case. It fails without the fix. `TestANewLeaderThatMissedALargerLimitEvictsNoExemplars` in `internal/intake` stands in for the election, and loses acknowledged exemplars if the leader does not wait.

## What it cost

Such a change gets 503 while a leader is split from the catalog. Exemplars that reach a leader in the round trip after its election are sent again 200 ms later.

## What failed first

The first fix left out the new leader, which could evict by the old limit for one round trip. We found that by reading.

## How it was attacked

A second reader read the first fix, and found nothing more. A change of the default is bound to every tenant's partitions. They did not run the test. Another read the wait of a new leader, found nothing, and saw both tests pass.

[The early check at version 8](../promise-check-at-version-8.md#fixes-that-had-not-run-on-real-nodes) played that wait on three real nodes. A follower missed the larger limit, stayed split from the catalog, and had the longer log when the leader was killed, while 16 senders sent it exemplars. No acknowledged exemplar was lost in twelve turns. In six of them we saw it lead with the old limit still in its catalog. At 5b0c127d the same story lost 16 in each of six turns, which we did not trace.
