# T1410: rules that were moved at different times no longer matched

Area: Rules and the pager

## How it showed

An outside test of the third fix of [T144](t144-recorded-series-doubled-by-the-move.md) found it. That fix caused it. `job:requests` was moved under the last release, and `job:errors` afterwards. Only the second got the external label, so an alert on their ratio never paged.

## The cause

A metric counted as having the label if any series in its past had it.

## The fix

That fix is undone, so rules run as they are written. The cost is that T144 is open again.

## The test

`TestMovedRulesMatchEachOtherWheneverTheyWereLoaded` in `test/cluster` fails with that fix. It has the cases of T1411 and T1414.
