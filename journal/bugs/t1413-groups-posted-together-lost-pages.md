# T1413: a reader that was posted with its moved recorder never paged

Area: Rules and the pager

## How it showed

An outside test of the third fix of [T144](t144-recorded-series-doubled-by-the-move.md) found it. That fix caused it. Forty recorders and their readers were posted at about the same time. Five of the alerts never paged.

## The cause

Each request adapted its group to a catalog that did not yet have the other.

## The fix

That fix is undone, so rules run as they are written. The cost is that T144 is open again.

## The test

`TestMovedRulesMatchEachOtherWheneverTheyWereLoaded` in `test/cluster` fails with that fix. It has the cases of T1411 and T1414.
