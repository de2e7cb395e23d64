# P69: a replica that had not caught up since its start could confirm a list of alerts

Area: Checking the fixes

It broke promise R13. Pages do not depend on the lists.

## How it showed

In an attack on the fix of [P67](p67-a-list-from-newcomers-was-marked-late.md). Of three real nodes, one was killed, and a second was started from a copy of its folder. That one rightly said that its disk might be an old one, and that its replicas waited.
Yet its answer made a majority for the lists, which did not name the partition in `missing_partitions`. They were marked only because the catalog had lost its majority too, which it need not in a larger cluster.

If the third replica lags and the disk really is old, such a list lacks alerts. We did not get a short list from real nodes: with five, the other nodes found the old disk out, and in a plain restart none of 5,225 lists was short.

## The cause

A replica that has just started may lack what it once knew to be committed, after a power cut or from an old disk, and it has yet to replay its log. Queries do not count it until it has caught up.
Since the fix of [P62](p62-former-voters-confirm-a-list.md) it tells a list so, but `votersOutnumberSilent` heeded that only during a move. We had thought of the membership that it may have forgotten, and not of the windows.

## The fix

A replica that is starting always counts as one that has not answered. What it knows is still shown if it is the furthest.
For the wait it counts as a holder without a replica ([P68](p68-a-list-waits-for-holders-without-a-replica.md)), so that a disk which waits for a dead node does not make every list take 4 s.

## The tests

`TestAReplicaThatHasNotCaughtUpSinceItsStartConfirmsNoList` in `ruler` and `TestAListBesideAReplicaThatCannotCatchUpIsMarkedInTime` in `internal/api/rulesapi` fail without the fix.
`TestARestartMarksNoList` demanded the bug, and has been [replaced](../changed-fault-tests.md#a-restart-beside-a-dead-node-and-a-list).

We played the first case again. All ten lists named the partition, and from the third on they took 0.9 s, as before.

## What it cost

Beside a dead node, lists are marked until a second one that restarts has caught up. With three of five real nodes down and two of them starting, 281 of 5,022 lists in the next twelve seconds were marked, where none had been.
A replica of a build from before the fix of P62 does not say that it is starting, and still counted. That was [P72](p72-an-earlier-builds-answer-confirms-a-list.md).

## What failed first

Nothing.

## How it was attacked

A second reader tried every combination of answers in a small model, and found a case that the fix had left in a mixed cluster, which is [P71](p71-a-starting-newcomer-is-not-counted-as-silent.md). Among replicas of this build the model has no short list without a mark, and no needless mark while the replicas that answer know the present voters.
They upgraded three and five real nodes from the build before, one at a time, and restarted each three times more, by turns gently and with a kill. None of 13,781 lists was marked or short, and `tidemark rules list` succeeded as soon as each node was ready.
Beside a dead node, a second one took about 5 s to restart. Lists were marked meanwhile, and so were queries, for the same partitions.
