# T1414: `ALERTS` kept the label of a moved rule, and no longer matched it

Area: Rules and the pager

## How it showed

An outside test of the third fix of [T144](t144-recorded-series-doubled-by-the-move.md) found it. That fix caused it. `moved unless ignoring (alertname, alertstate) ALERTS` paged, although the other alert fired. The same test saw that `raw / moved` never pages if `raw` first appears after the rule is loaded. That is older, and is [T1450](t1450-a-moved-rule-misses-a-later-metric.md).

## The cause

The label was taken off one side, but was not followed through `ALERTS` to the other.

## The fix

That fix is undone, so rules run as they are written. The cost is that T144 is open again.

## The test

`TestMovedRulesMatchEachOtherWheneverTheyWereLoaded` in `test/cluster` fails with that fix. It has the cases of T1411 and T1414.
