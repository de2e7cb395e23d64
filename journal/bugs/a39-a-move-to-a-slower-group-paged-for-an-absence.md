# A39: a recorder that moved to a slower group made `absent` page

Area: Rules and the pager

We found it by running the old tests of gaps on [owed windows](../owed-windows.md).

## How it showed

A recording rule moved to a group of five minutes. An `absent` on its metric paged, though nothing had failed.

## The cause

The old group's last point may be an interval before the move, and the new group's first five minutes after it. A query sees a point for only five minutes.
An alert was passed over meanwhile only if the whole metric was absent and no other rule recorded it. A recording rule was not passed over at all, so it handed the absence on to its readers.

## The fix

The fix of [T311](t311-a-new-group-skipped-all-its-rules.md) passes over any rule for as long as series that it found before the move have lapsed, and their new rule has not begun.

We did not have the old rule record until its successor's first window. That would evaluate a rule for times after its deletion, and Prometheus leaves the same hole in the points.

## The test

`TestARecorderThatMovesToASlowerGroupPagesNobody` in `internal/ruler` fails without the fix.

## What it cost

If the series really end in that time, the page comes up to five minutes later.
