# T1183: a request that could never fit held other senders' alerts

Area: Queries, the UI and the commands

An outside test of the fixes to the intake found it. No release before 0.4.0 had it.

## How it showed

A node had 128 MiB, and the retry horizon was 30 s. A batch job retried 20 MB of line protocol every 10 s. Another sender's `load` fell and its `beat` ended. Neither `sum(load) < 5` nor an absence had paged 170 s later. 1a1dfa2e answered 413, and paged after 5 and 15 s.

## The cause

The fix of [A74](a74-an-expired-token-or-a-small-nodes.md) answered 503. We took that to cost one retry horizon, but each retry began another, and none could succeed. **The rule:** ask for a retry only if it can succeed.

## The fix

That part is undone. A request is still stored in parts where that helps, and otherwise gets 413 again. The cost is that most senders drop it, which is part of A74's known issue.

We could have kept 503 and not waited for that sender. But then all that it has queued behind the request would be late with nothing waiting for it, and would be lost once its queue was full.

## Too many new series

A request that could be read in parts still got 503 without end, if its series did not fit: 150,000 new metrics at 128 MiB. Its first tries filled the node, which shrank the pool for writes. Its parts were cut for the whole pool, so later tries could not even be read.

Parts are now cut for the pool as it is, and any request that outgrows that is taken in parts. A part whose new series find no memory no longer stops the later ones. If the request is too large to be taken whole, which 0.3.0 answered with 413, it gets 413 at the first shortage. Allowing it retries while they created series was [T1425](t1425-an-oversize-request-still-held-alerts.md).

The series that did fit stay, and keep the node tight until they are idle, where 0.3.0 stored none. A request of ordinary size at a full node gets 503, as promised and as before.

## Since then

The 413 lost samples, and is gone: see [A74](a74-an-expired-token-or-a-small-nodes.md#the-fix-that-ended-it). A large body is now stored. Series that do not fit get 503, as in any other request, which `TestMoreSeriesThanASmallNodeCanHoldAreAskedToWaitForMemory` in `test/cluster` checks.
