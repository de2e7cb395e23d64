# T1411: a new rule of a moved metric did not match its sibling

Area: Rules and the pager

## How it showed

An outside test of the third fix of [T144](t144-recorded-series-doubled-by-the-move.md) found it. That fix caused it. A new SLO's ratio read a metric of another group, and got no external label. Its budget got one, so its alert never paged.

## The cause

A rule got the label only if its own group showed that its result would lack it.

## The fix

That fix is undone, so rules run as they are written. The cost is that T144 is open again.

## The test

`TestMovedRulesMatchEachOtherWheneverTheyWereLoaded` in `test/cluster` fails with that fix. It has the cases of T1411 and T1414.
