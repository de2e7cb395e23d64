# T1021: a deleted recorder's series lingers, and its readers stall, until a new and slow neighbour begins

Area: Rules and the pager

## What happened

If a recording rule is deleted while a new group that records the same metric has yet to begin, the rules that read that metric wait for up to five minutes, and the deleted series lasts as long.

## How it showed

An outside test of the fixes to pages saw it, also in 1a1dfa2e. One group records `slo{slo="a"}` every two seconds. Another is added, which records `slo{slo="b"}` every five minutes, first at 160 s. The first is deleted at 35 s. Its series ends at 160 s. A breach at 40 s, of an unrelated alert in a reader's group, pages only after that.

## The cause

The new rule may be the old one with new labels, and may yet be edited. So `HandedOverBy` has the deleted group wait for its first window, and `estate.endOf` ends the old series there, to leave no gap.

## What was tried first

A group without series no longer waits: [T1020](t1020-a-renamed-recorder-stalled-its-readers.md). Two more fixes were weighed, and not built. Taking a rule with other labels and another expression for a mere neighbour is wrong for a renamed SLO, whose derived rules change in both. Writing the marker ahead of time is wrong if the new rule is then edited to give that series. A handover that is over 30 s off now waits in a lane of its own, as an owed one does. That frees all but the metric's readers.

In 3938864c a group counted as a mere neighbour if it had other labels and expressions, and was changed more than a lateness before. That was undone, for [T1417](t1417-a-rename-in-two-steps-paged.md).

## Two histories

One `rules apply` deletes the rule of `slo{slo="a"}` and adds one of `slo{slo="b"}`, with another expression.

1. The SLO was renamed. A reader such as `count(slo) < 3` must see no gap, so the old series must last until the new begins.
2. The two have nothing to do with each other. The old series must end at once.

The catalog and the points are the same in both. We choose the delay over the false page.

## The second reader's verdict

A second reader found that the histories leave the same evidence, but show only that the old series cannot end at once while the new one has yet to begin. They do not show that no fix is possible: a first window of the new group at the time of the change would serve both, and neither history needs the readers to wait. The first history also occurs in two steps, where the fix now leaves the gap, and `count(slo) < 2` pages where it did not before (T1417).

## The fix

As the second reader said, the new group begins at once. A group with an interval between 30 s and five minutes that records a metric of another group gets an *anchor* when it is saved: its windows are counted from a time within the next 15 s, and not from the hash of its ID. The deleted series then ends within those 15 s in both histories, and no reader waits longer.

| Option | Why not |
|---|---|
| One extra window, off the group's grid | Batches, early passes and seams all take a group's windows to be evenly spaced |
| The deleted group writes its heir's first points | The heir would not know of those series, and would never mark them stale |

Each edit of such a group sets a new anchor, so one of its intervals is shorter, as after a change of `interval`. Until an upgrade is finalized there are no anchors, and the readers wait as before.

## The tests

`TestTheSeriesOfADeletedRecorderEndsBesideANewSlowOne` in `internal/ruler`. `TestASlowHandoverHoldsOnlyTheReadersOfItsMetric` has the same history before an upgrade is finalized.
