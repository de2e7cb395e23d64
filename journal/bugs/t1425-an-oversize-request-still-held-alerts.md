# T1425: a request of middling oversize still got 503 without end

Area: Queries, the UI and the commands

An outside test of the fixes to the intake found it.

## How it showed

110,000 or 130,000 new series in line protocol got 503 at every try on a node of 128 MiB, and held their tenant's alerts. 1a1dfa2e gave 413.

## The cause

The fix of [T1183](t1183-a-request-that-never-fits-held-alerts.md) guessed whether a retry could still be read. The first try's series had shrunk the pool so far that it could not.

## The fix

A request that is too large to be taken whole gets 413 as soon as the node runs short of memory for its series or its next part. 1a1dfa2e gave all such requests 413. One that a few retries would have stored now gets it too.

One that cannot even be read, since other series have filled the node, gets 503 like any other.

## Since then

The 413 lost samples, and is gone: see [A74](a74-an-expired-token-or-a-small-nodes.md#the-fix-that-ended-it). A large body is now stored. Series that do not fit get 503, as in any other request, which `TestMoreSeriesThanASmallNodeCanHoldAreAskedToWaitForMemory` in `test/cluster` checks.
