# G303: alerts and records that read ALERTS missed a breach that came a minute late

Area: Late data

## How it showed

An outside test of 5805f5d4 found it, in 2 of 2 runs, and its control passed. `load > 5` paged late, but an alert on its `ALERTS` never did, and a record of them stayed 0 in a complete answer.

## The cause

A rule that reads only `ALERTS` had no look, since no sender writes those. But a look does.

## The fix

Such rules are looked at last, and only once the lanes whose `ALERTS` they read have looked at the same writes, or after about three minutes. Their look goes on to the present, since a spell that began among the late samples may have fired later.

## The test

`TestTheReadersOfAlertsLearnOfALateBreach`, in one group and in two, in either order.
