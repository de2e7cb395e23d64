# G304: one old sample of another metric marks right records as incomplete

Area: Late data

**A part of this bug is open.**

## Known issue

If a sample of any metric comes later than `confirm_seconds`, and reaches back to before an edit of a recording rule, that rule's records from then until the edit are marked as incomplete. The mark lasts until `loss_accepted_until` is set.

## How it showed

An outside test of 5805f5d4 found it, in 2 of 2 runs, and its control passed. A sample that was ten minutes old marked the first window of an unrelated recorder for good, and after a deletion all its earlier windows.

## The cause

A look marked the windows that it did not compare, if any write was later than `confirm_seconds`. It did not compare a rule's first window, those before a deletion, or any of a rule that reads itself.

## The fix

[The look](../what-a-look-may-blame.md) now compares all of those, and marks none that is equal.

The windows before an edit of the rule are left, since that rule is gone. A late write would have to say which metrics it had, and a log entry names its known series only by number.

## The test

`TestNothingUnrelatedCostsALateBreachItsPageOrMarksWholeRecords`. `TestAnOldPointOfAnotherMetricMarksNoRecordsFromBeforeAnEdit` is an expected failure.
