# P37: `verify --delete` got a sender stuck on `max_series`, and did nothing about it

Area: Checking the fixes

This was a bug of the checker, and not of the server.

## How it showed

`verify --items --delete --varied --speed 2 --duration 3m` with seed 540011 did not come to rest, [twice](../promise-check-at-version-5.md#the-two-runs-that-were-left). Long after the last fault, the rules of the tenant that bursts still waited for a sender that got 503. The second run failed `alerts-stalled` for it.

## The cause

With an odd seed that tenant has limits, and its burst fills `max_series`. `--delete` now and then takes all of a series of one of its steady hosts. That series [stops counting](../../docs/deleting.md), another takes its room, and its next point is that of a new series.
So the host is [stuck](../../docs/limits.md#when-a-sender-is-stuck-on-max_series), as documented, until an operator acts or the burst's series have been idle for 20 to 25 minutes. At this speed the checker waits 15 minutes, and then demands that every group has caught up.

## The fix

One retry horizon after the last fault, the checker lifts that tenant's `max_series`, as the hold's own text advises. It does so only if every hold on that limit names a series which the run has deleted without a range. Runs without both `--delete` and a surge are as they were, and CI has none with both.

## The tests

With the same seed and flags a sender got stuck again. The limit was lifted, and the run ended after 5 min 57 s with every promise kept. `TestOnlyADeletionWithoutARangeEndsItsOwnSeries` checks which series count as deleted.

## What it cost

A run in which the limit is lifted says nothing about how the sender would have fared without that.

## What failed first

Nothing.

## How it was attacked

A second reader read the change, the brief and the promises, and [agrees](../changed-fault-tests.md#a-deleted-series-of-a-tenant-that-is-full). That reader ran the tests of `lab/verify/world`, but not `verify`. Two things go unseen:

- The checker does not ask why there is no room before it lifts the limit. So it would pass a server that refused a deleted series although there was room, or one that was over its limit by [P36](p36-a-returning-quota-owner-trusts-an-old-count.md). It never judged either: D3 and L3 have no check in `verify`, and P36 has tests of its own.
- No run shows that the sender gets through with no operator, once the burst's series have been idle for 20 to 25 minutes. The old wait of 15 minutes was too short to show that too.

No test covers `makeRoom` itself. Only the one run above has exercised it.
