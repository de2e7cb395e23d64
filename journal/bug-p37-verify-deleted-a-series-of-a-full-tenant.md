# P37: `verify --delete` got a sender stuck on `max_series`, and did nothing about it

This was a bug of the checker, and not of the server.

## How it showed

`verify --items --delete --varied --speed 2 --duration 3m` with seed 540011 did not come to rest, [twice](promise-check-at-version-5.md#the-two-runs-that-were-left). Long after the last fault, the rules of the tenant that bursts still waited for a sender that got 503. The second run failed `alerts-stalled` for it.

## The cause

With an odd seed that tenant has limits, and its burst fills `max_series`. `--delete` now and then takes all of a series of one of its steady hosts. That series [stops counting](../docs/deleting.md), another takes its room, and its next point is that of a new series.
So the host is [stuck](../docs/limits.md#when-a-sender-is-stuck-on-max_series), as documented, until an operator acts or the burst's series have been idle for 20 to 25 minutes. At this speed the checker waits 15 minutes, and then demands that every group has caught up.

## The fix

One retry horizon after the last fault, the checker lifts that tenant's `max_series`, as the hold's own text advises. It does so only if every hold on that limit names a series which the run has deleted without a range. Runs without both `--delete` and a surge are as they were, and CI has none with both.

## The tests

With the same seed and flags a sender got stuck again. The limit was lifted, and the run ended after 5 min 57 s with every promise kept. `TestOnlyADeletionWithoutARangeEndsItsOwnSeries` checks which series count as deleted.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

No second reader has attacked it yet.
