# W53: a series that misses the end of a gap can seem whole

Area: Rules and the pager

## How it showed

[W52's page](w52-counting-a-series-points-goes-wrong.md) suspected it from the code, and a test showed it. A host was left out for the first part of a gap, and had a point in only one of the gap's last two windows, because it ended or paused.
Then its recorder's interval went from one minute to two. Nearly two hours later its alert on an average paged for the hole.

## The cause

The windows in a gap were worked out from the recorder's present interval. W52's fix tells that it was shorter by a second point in the gap's last interval, which this series lacks.

## The fix

A gap keeps the interval that it was made with, and a series' points are counted by that. So its windows must be evenly spaced: a new gap begins when the interval has changed, or when the group was edited
during a pause in the gap, since the interval may have changed and changed back. The old one joins the rule's [earlier gaps](w45-a-second-gap-replaces-the-first.md).

## The tests

`TestASeriesThatMissesTheEndOfAGapDoesNotSeemWholeOnceItsRecorderIsSlower` in `ruler` shows both ways. `TestAGapIsNotExtendedAcrossWindowsOfAnotherRevision` in `ruler/rules` has the edits.
W52's page also suspected a series that begins in the last interval. Our two tries at that gave no page, and such a series now lacks points by the count too.

## What it cost

Two fields of a gap, from cluster version 6. A gap from before the upgrade was finalized does not say its interval, so the bug is as it was for that one.
Such edits use up a rule's seven earlier gaps sooner, and no series counts as whole in gaps that have been joined across an edit.

## What failed first

Nothing that was built. To ask for a point at the gap's very end would not have been enough, since the host that pauses has one.

## How it was attacked

A second reader saw both ways page with the code from before the fix. They then let the range slide off a gap whose recorder had become much slower, and the alert failed there. That is [W65](w65-no-window-of-a-gap-to-count.md).
