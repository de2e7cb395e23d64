# T1120: after an SDK's gap an ended alert was kept for its whole range, so two blips met a `for`

Area: Late data

## How it showed

An outside test of the fixes to pairs and SDK gaps found it, in 2 of 2 runs on real processes. It came from the fix of [T624](t624-an-sdks-gap-resolves-a-long-range.md), and no release had it.

A gauge is 75, but for single points of 95 at -140 s and 240 s. Two nodes of three are down from 0 to 40 s, and the SDK drops those exports. `max_over_time(temp[4m]) > 90` is false from 100 to 240 s, yet did not resolve. With `for: 290s` it paged. `min_over_time` and `1 - errors / requests` resolved late too.

## The cause

The fix scaled the greater side of the nearest inequality by the gap's share of the range, whatever that side was. A maximum does not grow with the number of points. And a pending alert that was kept went on towards its `for`.

The broken rule: a gap excuses only what missing points could have caused, and an estimate starts no page.

## The fix

`rules/shortfall.go` now *fills* the gaps where they are read, and evaluates the whole rule with that. It scales only `rate`, `increase`, `sum_over_time` and `count_over_time`, and only for the series that have no point in the gap's middle. A running total's rate is scaled only while the range begins in the gap. The margin of a quarter is gone.

Only an alert that has paged is kept that way. The tester suggested remembering that a pending one was kept, which needs a new field in the rules' state. So a pending alert ends as in 0.3.0, and that part of [T624](t624-an-sdks-gap-resolves-a-long-range.md) is open again.

## The test

`TestAGapJoinsNoTwoBlips` and `TestAGapKeepsNoAlertOfAnotherSeries`.
