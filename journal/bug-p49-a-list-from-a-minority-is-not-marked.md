# P49: a list of alerts that only a minority has answered for says that it is complete

**This bug is open.**

## How it showed

In the run that showed [P48](bug-p48-a-late-list-at-a-node-without-a-replica.md). With two of five processes paused, one partition had a single replica left, and the list still said `"complete": true`.
With simulated replicas, two had committed a window in which an alert fired, and the third lagged. When the two were gone, `/api/v1/alerts` no longer had the alert, and gave no warning. That breaks promise R13. Pages do not depend on this list.

## The cause

A list is marked only if no replica of a group's partition answers, or if the catalog has no majority. In a cluster of three with three replicas the catalog loses its majority too, which hides this.
In `/api/v1/rules` such a group says that it waits for `log` once it is late. `/api/v1/alerts` shows nothing of that.

## The fix

None has been built. `GroupStatus.Confirmed` already says whether a majority answered. But the replicas get only 0.25 s once one has answered, so a warning by that alone would mark lists in a short stall, against promise Q1.
The list must first wait until a majority has been silent for four seconds, as it does for the catalog since [P47](bug-p47-a-list-late-in-a-stall.md).

## The test

`TestAListFromALaggingReplicaAloneIsWholeOrMarked`, in `internal/api/rulesapi`, is marked as expected to fail.
