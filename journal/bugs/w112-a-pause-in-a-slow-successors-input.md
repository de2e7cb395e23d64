# W112: a pause in the input of a slow successor paged, once its group had been made faster

Area: Rules and the pager

## How it showed

In an attack on [W96's fix](w96-a-slow-successor-is-misjudged.md), in the simulated world. A series was left out, its rule was deleted, and a rule with an interval of five minutes took over. The input paused for 90 s between two windows of that rule, whose group was later made faster.
An alert on the series' absence, which was behind or had an `offset`, fired for 140 s. With room it never fired, since no window saw the pause. Nor did it at 755861b2, if the metric had no other series.

## The cause

After an edit the reader took it that the group may have had a window, and so that a series which the rule no longer gave had ended. But only a window ends a series, and it may be back by then.

## The fix

A group's windows follow from its ID and its interval, so the reader works them out from the revisions in the catalog. If there was none since the gap's end, it is held for all that the rule gave then.
The catalog may have finished the revision of that time. The rule's first result can still show a window, and so can the intervals that the group's state keeps since W113's fix. Otherwise the reader goes by whether the metric has any series, as it did before cluster version 8. That errs both ways, which is [W113](w113-a-finished-revision-takes-its-interval.md).

## The tests

`TestAReaderThatIsBehindWaitsForARecorderThatWasSlowThoughItsInputPaused` and `TestAReaderWithAnOffsetWaitsForARecorderThatWasSlowThoughItsInputPaused`, in `internal/ruler`, page without the fix. Each also runs with room.
`TestAReaderWithAnOffsetGoesOnAfterAnEditOfANewSuccessorWhoseSeriesHasEnded` and `TestALaterEditOfAWorkingSuccessorHoldsNoReader` are the other side. No real nodes were run.

## What it cost

One more query where the revision has been finished. It also brought back, until that was narrowed, the lost page of W113, which 755861b2 had and W96's fix had mended by accepting the false one.

## What failed first

The revisions alone left the false page of the reader with an `offset`. Asking the metric without the rule's first result lost the page after every new successor that was edited.

## How it was attacked

A second reader read `hadWindow` and `mayHaveEnded` for a panic, and found none: a listed group has a revision, and an interval is either 0, which is checked, or at least 100 ms. The histories of [W114](w114-a-slow-later-recorder-holds-a-reader.md) passed through both, and showed no fault of theirs. Edits of a `query_offset` and wrong clocks were not tried.
