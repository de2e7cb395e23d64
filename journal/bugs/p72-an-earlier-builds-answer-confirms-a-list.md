# P72: during an upgrade, a replica of an earlier build let a minority confirm a list

Area: Checking the fixes

The fixes of [P62](p62-former-voters-confirm-a-list.md), [P69](p69-a-starting-replica-confirms-a-list.md) and [P71](p71-a-starting-newcomer-is-not-counted-as-silent.md) had left this, and it broke promise R13. Pages do not depend on the lists.

## How it showed

Those pages admitted it, and tests with fake replicas then showed it. It has not been seen on real nodes. A list of rules or alerts had no warning, though it could be old, if it came from:

- a deposed leader that had missed a move, and a replica of an earlier build that knew better;
- one replica beside a dead node, and one of an earlier build that was starting or replaying its log;
- two newcomers without a vote that ran 0.1.0.

## The cause

An earlier build's answer to a list says neither which voters its replica knows, nor whether that has caught up. The asker took a leader's word for the first, and assumed the second.

## The fix

Every release has told both to queries. So when an answer lacks its membership, the asker sends that node a query's probe, and then asks it for the list again (`internal/ruler/earlier_builds.go`).
A replica counts as starting if it gives no position, or does not apply within about 1.5 s what it first knew to be committed. A node that leaves the probe unanswered counts as silent.

All answers are then counted alike, so the rules for an earlier build's leader, from [P64](p64-an-earlier-leader-vouches-for-a-former-voter.md) and [P65](p65-former-voters-outnumber-the-silent.md), are gone.

## The tests

All are in `ruler`, with fake nodes that answer as 0.1.0 does, and as the builds after it. Six of the seven cases of `TestAMinorityWithAnEarlierBuildConfirmsNoList` fail without the fix. `TestAMajorityWithAnEarlierBuildConfirmsAList` guards promise Q1,
and `TestAListWaitsForAnEarlierBuildToApplyWhatItKnowsToBeCommitted` the order of the questions. They [replace](../changed-fault-tests.md#earlier-builds-and-a-list) the tests of P64 and P65.

Once, by hand, a real node of this build listed 12 groups beside two of 0.1.0. None of 60 lists was marked with all up or with one of those killed. With both killed, five lists were marked, each in 0.9 s. When one came back, four more were, and the next 36 were not. That run had no move.

## What it cost

Two more round trips to each node of an earlier build for every list, and its alerts are sent twice. One of its replicas that is behind holds up that node's answer for up to 1.5 s.
Beside a dead node, lists are now marked while a second one of an earlier build restarts. A node that itself runs an earlier build still answers lists as that build did.

## What failed first

Nothing.

## How it was attacked

A second reader found that the first limit, of 300 ms, marked lists needlessly, which is [P73](p73-a-busy-earlier-build-marks-a-list.md). The fault test of an upgrade could not have failed for that, since it accepts a marked list until its audit.
They listed 12 groups on three real nodes while those were upgraded, once from cluster version 7 and, with that fix, once from 0.1.0. None of 384 lists was marked with all up or with one killed, and no unmarked one lacked an alert. Those runs had no load and no move.
