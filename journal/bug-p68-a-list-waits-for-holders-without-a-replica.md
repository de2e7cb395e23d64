# P68: a list waits four seconds for holders that have no replica

It is narrowed, and still open. The lists are rightly marked, and pages do not depend on them.

## How it showed

The pages of [P49](bug-p49-a-list-from-a-minority-is-not-marked.md) and [P67](bug-p67-a-list-from-newcomers-was-marked-late.md) gave it as a cost. With fake replicas, one holder was dead for a minute, and another ran but had no replica, as a newcomer before its first snapshot does.
Every list of rules or alerts took 4 s to be marked. Promise Q2 allows that only while the second replica has just fallen silent, so it is a bug. We have not played it on real nodes.

## The cause

A list's wait for a majority ends by the silence of nodes. A node that replies that it has no replica is not silent, so it always looked like a stall that had just begun.

## The fix

A list now tells a holder that has not replied from one that has replied and has no replica. The second is not waited for, once every holder of the first kind has been silent for four seconds.
If all holders reply, the list waits as before, since they may be about to make or open their replicas, as after a start of the whole cluster.

## The tests

All are in `internal/api/rulesapi`. Both cases of `TestAListBesideAHolderWithoutAReplicaIsMarkedInTime` fail without the fix. `TestAHolderWithoutAReplicaIsWaitedForUnlessAnotherHasLongBeenSilent` guards promise Q1.

## What it cost

Beside a node that has long been dead, a list is marked at once while a second voter has yet to make or open its replica. It used to wait up to 4 s for that.

## What failed first

Nothing.

## What is left

A marked list still takes 4 s in two cases.

- No holder has a replica to answer from, so nobody names the voters. `TestAListThatNoHolderHasAReplicaForIsMarkedInTime` shows it, and is marked as expected to fail.
- By reading, every holder replies, but too few have a replica that [has caught up](bug-p69-a-starting-replica-confirms-a-list.md).

One reply does not tell these from the moment before the replicas are made or opened. The idea is to have a holder say for how long it has been without one. It has not been built.

## How it was attacked

A second reader read the wait. It only ends a wait and confirms nothing, and it is not cut short unless a holder has been silent for four seconds. In [rolling restarts](bug-p69-a-starting-replica-confirms-a-list.md#how-it-was-attacked) of real nodes, no list was marked or took over 2 s.
