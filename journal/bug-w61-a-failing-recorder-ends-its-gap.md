# W61: a recording rule that failed ended its gap, and its readers paged for the series that had been left out

## How it showed

In a test for [W22's fix](bug-w22-a-total-with-left-out-series-misses-a-breach.md), and also without that fix. New series of `each` were left out, and then its rule failed for 100 s on a bad join. `count(each) < count(load)` fired. With room it did not.

## The cause

A rule that fails writes nothing, so nothing is left out, and its gap ended. But its readers go on by its last points for five minutes, and those were short.

## The fix

A recording rule that fails straight after a window of its gap prolongs the gap, for as long as a query can still see the points of the last short window.

## The test

`TestARecorderThatFailsAfterSeriesWereLeftOutMakesNoAlertMissThem`, in `internal/ruler`, fails without the fix.

## What it cost

All alerts that read the rule are suspended for up to five minutes more, in which it has no new values. If the gap ends so, a long range over it is treated as for a rule that was set aside.
