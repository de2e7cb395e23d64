# P68: a list waited four seconds for holders that had no replica

Area: Checking the fixes

It broke promise Q2. The lists were rightly marked, and pages do not depend on them.

## How it showed

The pages of [P49](p49-a-list-from-a-minority-is-not-marked.md) and [P67](p67-a-list-from-newcomers-was-marked-late.md) gave it as a cost. With fake replicas, one holder was dead for a minute, and another ran but had no replica, as a newcomer before its first snapshot does.
Every list of rules or alerts took 4 s to be marked. Promise Q2 allows that only while the second replica has just fallen silent, so it is a bug. We have not played it on real nodes.

## The cause

A list's wait for a majority ends by the silence of nodes. A node that replies that it has no replica is not silent, so it always looked like a stall that had just begun.

## The fix

A list now tells a holder that has not replied from one that has replied and has no replica. The second is not waited for, once every holder of the first kind has been silent for four seconds.
That also holds if no holder has a replica to name the voters from. All holders are then taken for voters, and the list's other questions, such as that for the watermark, do not wait for the silent ones either.

If all holders reply, they may be about to make or open their replicas, as after a start of the whole cluster. So each says for how long it has been a holder without a replica that [has caught up](p69-a-starting-replica-confirms-a-list.md), and counts as silent for that long.

## The tests

In `internal/api/rulesapi`, both cases of `TestAListBesideAHolderWithoutAReplicaIsMarkedInTime` fail without the fix. `TestAHolderWithoutAReplicaIsWaitedForUnlessAnotherHasLongBeenSilent` guards promise Q1.
`TestAListThatNoHolderHasAReplicaForIsMarkedInTime` was marked as expected to fail. Its neighbour has calls that hang, and takes over 2 s if either the question for the groups or that for the watermark waits for them.

In `internal/ruler`, `TestAListWhoseHoldersHaveLongLackedReplicasIsMarkedInTime` runs whole schedulers, and fails if they keep no time. `TestAListWaitsForHoldersThatHaveOnlyJustLostTheirReplicas` fails if they do not begin it afresh.

## What it cost

Beside a node that has long been dead, a list is marked at once while a second voter has yet to make or open its replica. It used to wait up to 4 s for that.
So is a list during a start in which most replicas have already taken over 4 s.

`alert.progress` has a new field in its request and two in its answer, which earlier builds ignore. A holder that runs one of those names no time, and is waited for as before. Each node looks at its replicas' status once more in every 200 ms.

## What failed first

The first fix went only by the silence of another holder, and needed a replica to name the voters. That left the two cases above.

## How it was attacked

A second reader read the wait beside a silent holder. It only ends a wait and confirms nothing, and it is not cut short unless a holder has been silent for four seconds. In [rolling restarts](p69-a-starting-replica-confirms-a-list.md#how-it-was-attacked) of real nodes, no list was marked or took over 2 s.
Another started two of three real nodes again with empty folders, under their old addresses. Six seconds later, each of six lists at the third was marked in 0.9 s. They did not bring about the case in which all holders reply on real nodes.
