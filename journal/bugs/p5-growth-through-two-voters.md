# P5: one lost disk while a single node grew left partitions down

Area: Joining, replacing and recovering

## How it showed

Two nodes joined a single one, and one of them was wiped a few seconds later. Up to 16 of 512 partitions then had no leader, although the first node was up with all the data.

## The cause

Each learner was promoted alone, so every group passed through two voters, which need each other. The planner also gave a group only two voters when the third node had missed a poll.

## The fix

A lone voter that is to have three waits until both learners have caught up, and promotes them in one joint change. Where there are three nodes, the planner gives it both others or neither. Before cluster version 3 the two are promoted in quick succession instead.

## The tests

`TestGrowthSurvivesTheLossOfANewcomer`, `TestGrowthSurvivesTheLossOfANewcomerAtAnyMoment` and `TestNoGroupIsPlannedOntoTwoOfThreeNodes` were seen to fail without the fix.

## What it cost

Two new forms of the log's entry for a change of members, from cluster version 3. The first node is indispensable until the joint change has ended, as it was while it was alone.

## What failed first

Promoting both in quick succession still left 26 of 800 moments fatal. No order of single changes can do better, since each passes through two voters.

## How it was attacked

The test loses either newcomer at each of 400 moments. The simulation moves groups between one and three voters under all its faults.

A second reader reran the first cases, and found that the wait for both newcomers also waited for a lost node, which is [L25](l25-a-voter-waits-for-a-lost-node.md).
