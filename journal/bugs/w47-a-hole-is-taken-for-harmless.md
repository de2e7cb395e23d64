# W47: a hole was taken not to be the reason for an alert though it was

Area: Rules and the pager

## How it showed

We found it by attacking [W39's fix](w39-a-long-range-sees-an-old-hole.md). There were two ways.

1. A host stopped during a hole. Its alert on `max_over_time(holed[2h]) < 5` resolved as soon as the range began in the hole. On the right of an `unless`, the same mistake would fire an alert.
2. A rule that read a time in the hole by `@` with a number paged for it.

## The cause

The fix took the stored result of such a threshold to have all the series of the true one. But a series whose points all belong in the hole is not stored at all. Its random test gave each series points on both sides.
It also worked out each selector's times from the window.

## The fix

A threshold now rules out only the series that are stored on its other side. Alerts are matched to those by the labels that the rule does not set, so a label that goes by `$value` resolves nothing wrongly. For the same reason either side of an `and` can now resolve an alert.
A selector with an `@` is checked at its own time.

## The tests

In `ruler`, `TestAnAlertIsResolvedOnlyByPointsThatAreStored` and `TestARuleThatReadsAFixedTimeInAHoleDoesNotPageForIt` are the two cases. `TestTheTrueResultLiesWithinItsBounds` now has series that lie wholly in the hole. All failed before.

## What it cost

The alert of a series that has ended fires until its range has passed the hole. A rule that reads a fixed time in a hole is held until it is changed. A firing alert that is in doubt may take a third query in each window.

## What failed first

Nothing.

## How it was attacked

A second reader undid it, and the two tests in `ruler` failed. They read the bounds for a false page or resolution, and found none.
A test has since shown one more cost, which is open as [W54](w54-an-overwritten-label-delays-a-resolution.md): if a rule overwrites a label that its series have, a threshold resolves none of its alerts until the range has passed the hole.
