# W113: a reader that looks back misjudges a successor whose revision has been finished

**This bug is open.**

## How it shows

It is what [W112's fix](bug-w112-a-pause-in-a-slow-successors-input.md) leaves, in the simulated world. A recording rule leaves its group in a gap, and an older rule of its metric takes over. That rule's group is edited, and an alert with an `offset` then reads the five minutes after the gap, in which the series' input had stopped.
If the group was slow, the input only paused and the metric has other series, the alert pages for an absence that it would not have seen with room. If the group was fast and the metric has no series left, the alert is held, and a breach in those minutes never pages.
Both happen at 755861b2 too.

## The cause

The catalog finishes a revision once its readers' windows have passed it, however far back those look. Nothing then says what interval the group had, and so whether a window ended the series.

## What was tried

Taking it that there was a window, as W96's fix did, pages falsely for a metric without other series too. Asking the metric, as now, trades that for the lost page. Neither has the evidence that would mend both.
The rule state could keep a group's earlier intervals. That is a new format, and was not built.

## The tests

`TestAReaderWithAnOffsetWaitsForARecorderThatWasSlowThoughItsMetricIsShared` and `TestAReaderWithAnOffsetGoesOnAfterAnEditOfAnOldSuccessorWhoseSeriesHasEnded`, in `internal/ruler`, are marked as expected to fail.
