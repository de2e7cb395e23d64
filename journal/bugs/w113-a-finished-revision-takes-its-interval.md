# W113: a reader that looks back misjudges a successor whose revision has been finished

Area: Rules and the pager

## How it was closed

From cluster version 9 a recording rule [owes its window](../owed-windows.md), and leaves no gap. `TestABreachJustAfterARecorderHasMovedWithoutRoomPages` and `TestAReaderWithAnOffsetSeesNoAbsenceAfterASlowRecorderHasLeft` play the marked histories.
The sections below are from before that.

## How it showed

It is what [W112's fix](w112-a-pause-in-a-slow-successors-input.md) left, in the simulated world. A recording rule leaves its group in a gap, and an older rule of its metric takes over. That rule's group is edited, and an alert with an `offset` then reads the five minutes after the gap, in which the series' input had stopped.
If the group was slow, the input only paused and the metric has other series, the alert paged for an absence that it would not have seen with room. If the group was fast and the metric has no series left, the alert was held, and a breach in those minutes never paged.
Both happen at 755861b2 too.

## The cause

The catalog finishes a revision once its readers' windows have passed it, however far back those look. Nothing then said what interval the group had, and so whether a window ended the series.

## The fix

From cluster version 8 each Define carries the group's last eight paces: an interval, its first window, and the window before that. A group from before that version starts with the revision that it leaves.
The reader asks them only where it used to guess, and only for a rule that the state still has, whose results show that it was there for the window.

## The tests

`TestAReaderWithAnOffsetWaitsForARecorderThatWasSlowThoughItsMetricIsShared` and `TestAReaderWithAnOffsetGoesOnAfterAnEditOfAnOldSuccessorWhoseSeriesHasEnded`, in `internal/ruler`, fail without the fix.
`TestAGroupFromBeforeTheUpgradeKeepsItsEarlierIntervalThroughARestart` and `TestNoResultsAreKeptBeforeTheUpgradeIsFinalized` cover the upgrade, and `TestPacesKnowTheWindowsThatAGroupHasHad`, in `internal/partition/rulestate`, compares the paces with random histories.
The upgrade of `TestPromises` passed with the fix. It was not run without the version check, so it is not known to write this format.

## What it cost

A new format of the rule state and of `alert.recordings`, with three numbers for each interval that a group has had.

## What failed first

Taking it that there was a window, as W96's fix did, pages falsely for a metric without other series too. Asking the metric trades that for the lost page. Neither has the evidence that would mend both.

## What is left

The reader still guesses, and can err either way, where the paces say nothing: after eight more changes of the interval, after a wrong date, for edits before cluster version 8, and for a rule that has gone. `TestAReaderWithAnOffsetGoesOnAfterManyEditsOfASuccessorsInterval`, `TestAReaderWithAnOffsetGoesOnAfterAnEditedSuccessorHasRunWithAWrongDate` and `TestAReaderWithAnOffsetGoesOnAfterAnEditedSuccessorHasLeft` miss a page, and `TestAReaderWithAnOffsetWaitsForARecorderThatWasSlowAndHasLeft` pages falsely. All are marked as expected to fail.
An edit before version 8 has no test. In twelve pairs of histories at version 7, finalized after the edit or never, the edit changed no page. Those that lost a page did so without it too, as [W81's page](w81-a-failing-recorder-moves.md#what-it-cost) says.
A group that was fast and has been made slow is judged by its new interval, so that a breach can be lost. `TestAReaderWithAnOffsetGoesOnAfterASuccessorHasBeenMadeSlow` is marked too. The paces could decide that as well, but it would lift a hold, and there was no time to have that attacked.

## How it was attacked

A second reader played 468 random histories in the simulated world, with edits, deletions and restarts, a fifth of them begun at version 7. No group had paces at version 7 or more than eight, replicas at the same revision had the same paces, also after a restart from a snapshot, and nothing panicked.
By reading, only a Define sets the paces, the leader asks for the version as it makes that, and a replica only copies them. No real nodes were run.

Each history that came to this fix or to [W114's](w114-a-slow-later-recorder-holds-a-reader.md) was played without the two as well, and 21 then paged differently. In many of those the fixes saved a page. But a successor is now judged as if it had not been edited, and so two faults that the guess had hidden now show:

- A reader waits for a slow successor that takes nothing over, and loses a page that the guess had let through. That is [W121](w121-a-slow-successor-that-takes-nothing-over.md).
- A reader goes on in the last interval of the successor's own gap, and can page falsely where the guess had held it. That is [W122](w122-a-faster-interval-shortens-an-earlier-gap.md), which needs no move at all.

The fix stays, since the guess paged falsely too, and both faults show without it.
The three marked tests of a wrong date and of a rule that has gone pass if the paces are kept and used there. That was not attacked, and a rule that has gone may not have been there for the window.
