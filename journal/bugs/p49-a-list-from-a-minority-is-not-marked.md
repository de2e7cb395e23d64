# P49: a list of alerts that only a minority had answered for said that it was complete

Area: Checking the fixes

## How it showed

In the run that showed [P48](p48-a-late-list-at-a-node-without-a-replica.md). With two of five processes paused, one partition had a single replica left, and the list still said `"complete": true`.
With simulated replicas, two had committed a window in which an alert fired, and the third lagged. When the two were gone, `/api/v1/alerts` no longer had the alert, and gave no warning. That broke promise R13. Pages do not depend on this list.

## The cause

A list was marked only if no replica of a group's partition answered, or if the catalog had no majority. In a cluster of three with three replicas the catalog loses its majority too, which hid this.
In `/api/v1/rules` such a group says that it waits for `log` once it is late. `/api/v1/alerts` shows nothing of that.

## The fix

A list now has a warning for each partition of which only a minority has answered, and names it in `missing_partitions`.
The replicas get only 0.25 s once one has answered, so that warning alone would mark lists in a short stall, against promise Q1. So `Scheduler.Confirm` first asks again about those groups, until a majority answers.
It gives up when the majority has been silent for four seconds, as the catalog does since [P47](p47-a-list-late-in-a-stall.md), or when the list has taken four. It needs no leader, so an election marks nothing.
This wait comes last and is counted from the start of the reading, so it does not add to the others ([P46](p46-the-waits-of-a-marked-list-added-up.md)). The evaluation of rules and the watchdog ask the replicas as before.

## The tests

All are in `internal/api/rulesapi`. `TestAListFromALaggingReplicaAloneIsWholeOrMarked` was marked as expected to fail, and passes.
`TestAShortStallOfASecondReplicaMarksNoList` guards promise Q1 with stalls of up to 3.9 s, and `TestAListFromAMinorityIsMarkedInTime` guards Q2. The first of these two fails if the warning comes without the wait.

We ran five real processes again, with twelve groups. With one paused, and a second for 3.5 s as well, none of 94 lists was marked. With two paused for good, all nine were: the first after 4.0 s, the second after 1.1 s, and those from seven seconds on after 0.86 s.

## What it cost

In the first seconds after a partition has lost its majority, a list takes up to 4 s, where it took under one. Each list took those 4 s if the nodes answered on the network but had no replica to answer from, which is [P68](p68-a-list-waits-for-holders-without-a-replica.md).
While a replica is being moved, the majority is counted among the old and the new holders together. By reading, a list can therefore be marked if one node has failed and another has yet to make its replica, or has dropped it, for over 4 s.
We did not see that: while a dead node and a running one were removed from five, none of 475 lists was marked.

## How it was attacked

A second reader asked every node of real clusters for its alerts four times a second, with twelve groups. Of over 2,000 lists in these cases, none was marked by a node of this release, and none took 2 s:

- Just after forming, with one, two and three nodes, and while growing from one to three, from three to six, and by a node with only the query role.
- With `--replicas 1`, while growing from two to four and while draining one.
- With one node dead: alone, while another was drained, while it was replaced, and while a new one joined and it was removed.
- Beside two nodes of release 0.1.0, with one of them dead.

But lists were marked after a recovery, and when a node died before it was filled. That was [P60](p60-lists-count-replicas-without-a-vote.md), which has been fixed since.
A new replica that is still empty does not answer. But from its first snapshot on it counted towards the majority, though it had no vote, so a list could still be short without a warning. That was [P61](p61-newcomers-confirm-a-list.md), which has been fixed since.
