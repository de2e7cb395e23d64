# P62: a deposed leader and a former voter could confirm a list of alerts

Area: Checking the fixes

It came with the fix of [P60](p60-lists-count-replicas-without-a-vote.md), and broke promise R13. Pages do not depend on the lists.

## How it showed

A second reader found it by reading, and it has not been seen on real nodes. A leader is paused while the others make two changes of membership, and the catalog still names it as a holder.
It wakes, and answers a list before it steps down, as does one of its former voters that lags. If those two answered first, the list was as old as their state, and had no warning.

## The cause

A majority of the voters that a leader named confirmed a list. After two changes of membership, that majority need not share a node with a majority of the present voters.
The count of [P61](p61-newcomers-confirm-a-list.md) had the same hole, since it took each replica's word that it votes.

## The fix

Lists now count as queries do. The log begins no change of membership before a majority knows that the last one is committed, so a majority of outdated voters always includes one that knows better. Nobody had asked it.
Now every replica names the voters that it knows, with the place in the log where they changed, and both counts go by the newest.
A restart can make a replica forget that a change was committed. So one that has not caught up since it started does not count. At first that held only during a move, which was [P69](p69-a-starting-replica-confirms-a-list.md).

## The tests

`TestADeposedLeaderAndAFormerVoterConfirmNoList` in `ruler` has five cases, and each fails without the fix. It [replaces](../changed-fault-tests.md#former-voters-and-a-list) the marked test of that name, whose state the log cannot reach.
`TestADeposedLeaderMarksNoListThatThePresentVotersAnswer`, `TestARestartMarksNoList` and the tests of P60 and P61 guard promise Q1. All of these have fake replicas.
On three real nodes with six groups, none of 20 lists was marked with all up, with one dead, or after two were lost and the third recovered.

## What it cost

One more field for each group in the answer, which earlier builds ignore. Their own answers at first counted only on a leader's word, which left [P72](p72-an-earlier-builds-answer-confirms-a-list.md). No round trip was added, and the cases of P60 no longer need a leader.
A list that needs a replica which is starting or stalled waits up to 4 s for it, and is then marked, as a query is.

## What failed first

Nothing was built. We had meant to have the log confirm the leader before it names its voters. That would have cost a round trip for each partition of every list, and left the hole in the other count.

## How it was attacked

A second reader listed 24 groups at every node, over and over, while one real node grew to three and then to five, and two at a time were drained and resumed. In three of four such moves, those two were cut off, paused or killed.
It was done once with this build alone, and once at cluster version 6 with two nodes of the build before. Of 2,372 lists, 31 were marked, all during a fault. No other lacked a group or an alert, or was more than two evaluations behind an earlier list.
Those runs did not aim at the moment that this bug needs. Reading found that moment open in a mixed cluster, which is [P64](p64-an-earlier-leader-vouches-for-a-former-voter.md).
