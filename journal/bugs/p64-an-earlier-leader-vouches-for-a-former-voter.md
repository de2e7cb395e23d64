# P64: during an upgrade, a deposed leader and a former voter could confirm a list

Area: Checking the fixes

It came with the fix of [P62](p62-former-voters-confirm-a-list.md), and broke promise R13. It was in no release, and pages do not depend on the lists.

## How it showed

A second reader found it by reading, and it has not been seen on real nodes. A move replaces a voter, which does not hear of that. The leader, which still runs an earlier build, is then cut off together with the former voter.
Their list had no warning, though the two other voters had gone on without them. Before the fix of P62 it was marked.

## The cause

An earlier build's leader names its voters, but not where in the log they changed. So the former voter's outdated ones passed for the newest. The leader's answer counted among those because it had named voters, although they were others.

## The fix

The answer of an earlier build counts towards a majority of the newest voters only if a leader has named those very voters.
The fix of [P72](p72-an-earlier-builds-answer-confirms-a-list.md) has since taken the place of this rule, and its tests have the case of the one below.

## The tests

`TestAnEarlierBuildsLeaderAndAFormerVoterConfirmNoList` in `ruler`, which has [since been replaced](../changed-fault-tests.md#earlier-builds-and-a-list), failed without the fix. It also demanded that such a leader and a present voter of either build confirm a list.

## What it cost

While a leader runs an earlier build, and the only replicas of this one that answer have missed a change of voters, a list needs most of the holders. It may then be marked though most voters have answered.

## What failed first

Nothing.

## How it was attacked

A second reader read it for voters in another order, for two leaders, and for a node whose catalog is old, whose list is marked anyway. A list has a second count, which had the same hole if a move replaces two voters. That is [P65](p65-former-voters-outnumber-the-silent.md). No real nodes were run.
