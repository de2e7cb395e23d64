# W113: a reader that looks back misjudges a successor whose revision has been finished

**This bug is open.** Both cases that first showed it are fixed, and rarer ones are left.

## How it showed

It is what [W112's fix](bug-w112-a-pause-in-a-slow-successors-input.md) left, in the simulated world. A recording rule leaves its group in a gap, and an older rule of its metric takes over. That rule's group is edited, and an alert with an `offset` then reads the five minutes after the gap, in which the series' input had stopped.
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
The upgrade of `TestPromises` passed with the fix. It was not run without the version check, so it is not known to write this format. No second reader has attacked the fix.

## What it cost

A new format of the rule state and of `alert.recordings`, with three numbers for each interval that a group has had.

## What failed first

Taking it that there was a window, as W96's fix did, pages falsely for a metric without other series too. Asking the metric trades that for the lost page. Neither has the evidence that would mend both.

## What is left

The reader still guesses, and can err either way, where the paces say nothing: after eight more changes of the interval, after a wrong date, for edits before cluster version 8, and for a rule that has gone. `TestAReaderWithAnOffsetGoesOnAfterManyEditsOfASuccessorsInterval` is marked as expected to fail.
A group that was fast and has been made slow is judged by its new interval, so that a breach can be lost. `TestAReaderWithAnOffsetGoesOnAfterASuccessorHasBeenMadeSlow` is marked too. The paces could decide that as well, but it would lift a hold, and there was no time to have that attacked.
