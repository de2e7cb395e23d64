# W96: readers paged before a slow successor had had its window

Area: Rules and the pager

## How it showed

In an attack on [W81's fix](w81-a-failing-recorder-moves.md), in the simulated world. The only series of a recording rule was left out, and the rule was deleted. A rule of the same metric with an interval of five minutes took over.
An alert on the series' absence fired for three minutes if the slow group had a second rule of that metric which gave nothing. It fired for two if the reader was behind, and the slow group had been made faster meanwhile.

## The cause

The reader evaluated the slow group's rules together, by a function that gives up as soon as one of them has no series. And it counted the group's windows back from the last one, though an edit had moved them.

## The fix

Each rule is evaluated by itself, in the form that it had at the time. The windows are counted only from the group's latest edit.
Before that edit the group may have had a window, so the reader is held only for a series that the rule gives both at the gap's end and at the time that is read.
At first that was so after any edit. Since [W112](w112-a-pause-in-a-slow-successors-input.md) it is only so if the group did have a window.

## The tests

`TestAReaderWaitsForASlowRecorderThatTakesOverBesideOneThatGivesNothing` and `TestAReaderThatIsBehindWaitsForASlowRecorderThatHasSinceBeenMadeFaster`, in `internal/ruler`, page without the fix. `TestALaterEditOfAWorkingSuccessorHoldsNoReader` is the other side.

## What it cost

In the five minutes after such a gap, a window from before a recorder's latest edit parses that group, and evaluates its rules of the metric twice.

## What failed first

The rules were evaluated in their newest form. An edit that gave a rule other series then held a reader that was behind, and a breach never paged.

## How it was attacked

This page said that a series which the rule no longer gives has really ended, so that its absence may page before the slow rule's next window. A second reader showed that such a page can be false, since the series may be back by that window. That is [W112](w112-a-pause-in-a-slow-successors-input.md).
