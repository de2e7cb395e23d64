# P61: new replicas that had not caught up could confirm a list of alerts

Area: Checking the fixes

This is what the fix of [P49](p49-a-list-from-a-minority-is-not-marked.md) left, and it broke promise R13. Pages do not depend on the lists.

## How it showed

A second reader had two real nodes join a single one, whose messages were delayed by 200 ms. While they were being filled, it took three million more points and a rule, whose alert fired.
It was killed 0.3 s after both newcomers had installed their snapshots of the catalog and the partition. It was still the partition's only voter.
A newcomer then answered `/api/v1/alerts` with no alert and `"complete": true`, three times of three, and `/api/v1/rules` had the rule as `inactive`. We ran this once.

In another run it was killed before the partition's snapshot had arrived, and the lists were marked. So the window is from a replica's first snapshot until it has caught up.

## The cause

A list was confirmed by a majority of the holders that the catalog names, whether they voted or not. The log commits without those that do not, so they can lack any number of entries.
By reading, the same held in any move in which such replicas and lagging voters make a majority of the holders, and the leader does not answer.

## The fix

In its answer to a list, a replica says if it has no vote. The list is confirmed if the voters that have answered outnumber the holders that are silent, or, as before, by a majority of the leader's voters.
The silent ones are then no majority of the voters, even if a newcomer has been promoted and does not know it yet. Where all holders vote, this is the old majority.
It also lets two of three voters confirm a list while a fourth replica is being filled and there is no leader, which a plain count of votes among all holders would not.

The evaluation of rules and the watchdog do not ask for the rules' alerts. No replica tells them that it has no vote, so they count as before.

The rule did not close [P62](p62-former-voters-confirm-a-list.md), since a former voter that lags believes that it votes. That has its own fix.

## The tests

`TestNewcomersWithoutAVoteConfirmNoList` in `ruler` fails without the fix. `TestNewcomersWithoutAVoteMarkNoList` and the tests of [P60](p60-lists-count-replicas-without-a-vote.md) guard promise Q1 against a fix that goes too far.
The fake replicas of the package's other tests now name their voters, as real ones do.

A real node with twelve firing alerts grew to three while all were asked for the alerts. None of 635 lists was marked or short, nor any of 266 after the first node was killed. With two killed, all 3 were marked.
Nor was any of 2,711 lists marked while it grew only to two.

A later reader played the first case again on real nodes, with four million points in the first node to make its snapshot slow. With every answer counted as a vote, all eight lists of the two newcomers lacked the alert and said that they were complete. With the fix, all 24 lists of three runs were marked.

## What it cost

The answer has one more field, which older releases ignore. A newcomer of an older release does not send it and still counts, so the fix is whole once all nodes run this release.
A list that only newcomers could confirm now waits up to 4 s for a voter, and is then marked. At first every such list did, however long the voters had been gone, which was [P67](p67-a-list-from-newcomers-was-marked-late.md).

## How it was attacked

A second reader saw both cases of the first test fail with every answer counted as a vote. They then gave the count every combination of up to six holders, each a voter, a newcomer or a voter that does not know it yet, and each silent or not, with and without a leader that names its voters.
In none of those 65,191 cases was a list confirmed without a majority of the true voters, where the old count confirmed 4,360 such lists. Where all holders vote and know it, nothing has changed. Nor is a list marked if a leader names its voters and most of them answer.

Without such a leader, some lists that a majority of the voters answers are no longer confirmed. An example is two of three voters and one of two newcomers. By reading, such a list waits for the election, and is marked only if that takes over 4 s.
The trial had no former voters, which are P62, and no older release.
