# T314: a neighbour without a result kept an edited rule's old series alive

Area: Rules and the pager

An outside test of rules found it, on real processes.

## How it showed

Two groups recorded `job:queue:sum`, one for a job that was not running. A user changed the other's label from `team: red` to `team: blue`. The red series got no stale marker, and `sum by (job)` paged for twice the queue.

## The cause

If another group records the metric of a rule that is gone, the rule may have moved there. `EndMoved` took all such groups for one successor, and marked nothing if any of their rules failed or gave nothing.

The rule that was broken: **each rule stands alone.** We found two more breaches of it in the same place. When several groups of one metric were renamed together, all their series were handed to whichever new group ran first,
so the others had a gap. And a group that lost a recording rule stood still for its slowest neighbour's interval, with all its alerts.

## The fix

Each old series finds its own heir, by the list at the top of `internal/ruler/rules/handover.go`. A rule is tried only if its fixed labels allow the series, or if it is new and among the most alike.
A group waits only for the first windows of groups that have just changed.

We first meant to mark every old series in its successor's first window, and let a value win. But the first point for a time stays, and the marker may come first.
We also took a failing successor for an empty one at first. An old test then paged for the absence of a series that had only moved.

## The tests

`TestANeighbourThatRecordsTheSameMetricChangesNothingInAnEdit` in `internal/ruler` plays three edits beside four kinds of neighbour. It demands the pages and points of the same history in which the neighbour records another metric.
`TestGroupsThatShareAMetricHandItOverWithoutAGapOrAnOverlap` renames and relabels four groups at random, under an alert on their exact sum. Both fail without the fix.

## What it cost

A handover makes one more query. If a successor's own input is new, so that nothing shows what it will give, the old series are marked a millisecond before its first window.
