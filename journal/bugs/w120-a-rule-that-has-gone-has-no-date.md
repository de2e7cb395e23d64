# W120: a slow rule that was added too late to an older group, and has gone, holds a reader

Area: Rules and the pager

## How it was closed

From cluster version 9 a recording rule [owes its window](../owed-windows.md), and leaves no gap. `TestABreachJustAfterARecorderHasMovedWithoutRoomPages` plays the marked history.
The sections below are from before that.

## How it shows

It is what [W114's fix](w114-a-slow-later-recorder-holds-a-reader.md) leaves, in the simulated world. A recording rule is deleted in a gap. Over a minute later an older, slow group is given a rule of the same series. The reader passes that edit and then falls behind, and meanwhile the new rule is deleted too.
When the reader catches up, a breach before that rule's first window, and within five minutes of the gap, never pages. It did at 755861b2, where the reader did not wait for a slow successor at all if its metric had other series, and so paged falsely ([W81](w81-a-failing-recorder-moves.md)).

## The cause

The rule's date leaves the state with the rule, and the catalog has finished the revision that lacked it. So it looks the same as a rule that was there in time to take over, and whose group was edited for another reason. The reader must wait for that one.

## What was tried

Commit 0b44ff6b dated such a rule to the oldest revision that is left. That mends the marked test. But an alert with an `offset` then paged falsely for a slow successor that was there in time, was edited and has gone, so 1a63d88c took it back.
Keeping the date of a rule that has gone would tell the two apart. It is a new format, and was not built.

## The tests

`TestASlowRecorderThatWasAddedTooLateHoldsNoReaderThoughTheRevisionBeforeIsFinished`, in `internal/ruler`, is marked as expected to fail.
`TestAReaderWaitsForASlowSuccessorThatWasEditedAndHasLeft` is the other side, and fails with the attempt.
