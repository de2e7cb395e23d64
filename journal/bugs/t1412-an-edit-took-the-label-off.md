# T1412: an edit took the external label off a moved rule

Area: Rules and the pager

## How it showed

An outside test of the third fix of [T144](t144-recorded-series-doubled-by-the-move.md) found it. That fix caused it. A moved rule was edited to read a metric of another group. It lost the external label, so a sum over the edit doubled and paged.

## The cause

Each edit decided anew whether the rule needed the label, from its own group alone.

## The fix

That fix is undone, so rules run as they are written. The cost is that T144 is open again.

## The test

`TestMovedRulesMatchEachOtherWheneverTheyWereLoaded` in `test/cluster` fails with that fix. It has the cases of T1411 and T1414.
