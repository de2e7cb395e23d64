# T1502: a shared gauge beside shared counts

Area: Late data

## How it showed

An outside test of the fixes found it, in 2 of 2 runs, and its control passed. Without the gauge, the source was awaited.

## The cause

A request counted as shares only if all its series were deltas. With a gauge it passed for several hosts, and that doubt ended at once, since no series kept to the source.

## The rule, and the fix

What else a source sends without a target does not change that it adds to a shared sum. Such series count as several shares ([T1465](t1465-a-source-of-two-shared-counts-is-not-awaited.md)), in the deltas' request or within 62 s after it. Only a delta shows that a source shares.

The first try had no such bound, so a source that had once shared a count would have been awaited for its one gauge. The second left out requests of a single gauge, and paged falsely on real nodes when the gauge came by itself.

## The cost

As in [T700](t700-a-site-of-shared-deltas-is-not-awaited.md), such a source must be released if it ends for good or changes its name. One with only a gauge left counts as several hosts for two minutes after its last delta, and no longer for one.

## The tests

`TestAGaugeWithoutAHostHidesNoSharedCount` failed before. `TestASourceThatHasOnlyAGaugeLeftIsOneMachineAgain` guards the other side.
