# T1021: a deleted recorder's series lingers, and its readers stall, until a new and slow neighbour begins

Area: Rules and the pager

**This bug is open** in part.

## Known issue

If a recording rule is deleted, and within 15 s of that a slow group is added that records the same metric, the rules that read that metric wait for up to five minutes, and the deleted series lasts as long.

## How it showed

An outside test of the fixes to pages saw it, also in 1a1dfa2e. One group records `slo{slo="a"}` every two seconds. Another is added, which records `slo{slo="b"}` every five minutes, first at 160 s. The first is deleted at 35 s. Its series ends at 160 s. A breach at 40 s, of an unrelated alert in a reader's group, pages only after that.

## The cause

The new rule may be the old one with new labels, and may yet be edited. So `HandedOverBy` has the deleted group wait for its first window, and `estate.endOf` ends the old series there, to leave no gap.

## What has been tried

A group without series no longer waits: [T1020](t1020-a-renamed-recorder-stalled-its-readers.md). Two more fixes were weighed, and not built. Taking a rule with other labels and another expression for a mere neighbour is wrong for a renamed SLO, whose derived rules change in both. Writing the marker ahead of time is wrong if the new rule is then edited to give that series. A handover that is over 30 s off now waits in a lane of its own, as an owed one does. That frees all but the metric's readers.

## The fix

A group is a mere neighbour if its rules for the metric have other expressions, their fixed labels contradict the old rule's, and it was changed more than the tenant's lateness before. Nobody waits for a neighbour, and it keeps no series alive. A reader that would find nothing until its first window is passed over, as for any rule that may replace another.

It costs this: a rule whose labels and expression both change, in two steps, leaves a gap if the old one is deleted before the new one's first window. So it does in Prometheus.

## Two histories

These are for changes that are made together. One `rules apply` deletes the rule of `slo{slo="a"}` and adds one of `slo{slo="b"}`, with another expression.

1. The SLO was renamed. A reader such as `count(slo) < 3` must see no gap, so the old series must last until the new begins.
2. The two have nothing to do with each other. The old series must end at once.

The catalog and the points are the same in both. We choose the delay over the false page.

## The tests

`TestASlowHandoverHoldsOnlyTheReadersOfItsMetric` in `internal/ruler`. `TestTheSeriesOfADeletedRecorderEndsBesideANewSlowOne` has the neighbour, and `TestTheSeriesOfADeletedRecorderEndsThoughASlowOneCameInTheSameStep` shows what is left.
