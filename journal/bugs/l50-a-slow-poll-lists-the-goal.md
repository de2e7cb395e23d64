# L50: a partition whose replicas did not answer in time was listed with replicas that it did not have yet

Area: Joining, replacing and recovering

## How it showed

It was found by reading the fix of [L49](l49-a-replacement-is-listed-too-early.md). While a node was being refilled, and the others took over a second to answer a status poll, `/admin/partitions` listed every moving partition with three replicas. Whoever went by that and stopped the next node left them without a leader.
This fits the one failure of `TestAPartitionListedWithThreeReplicasSurvivesTheLossOfOne` on a crowded machine as well as L49 does. Which of the two it was is not known.

## The cause

If no replica answered, the admin API went by the catalog. During a move the catalog has only the goal, and cannot say who has reached it.

## The fix

Such a partition is listed with no replicas, and with its goal in `moving_to`. One that is not moving is listed as before.

## The tests

`TestOnlyVotersThatCanStandInForTheLeaderAreListed` in `internal/api/adminapi` was seen to fail without the fix, and passes.

## What it cost

While all the replicas of a moving partition are silent, `/admin/nodes` counts it as arriving on each of its nodes.

## What failed first

Nothing.

## How it was attacked

A second reader undid the fix, and saw its test fail. The interface promises the nodes that hold a voting replica. The goal was a wrong answer to that, and the empty list comes with no leader, a watermark of 0 and `moving_to`, so it was kept.
Every reader of the list was then read. The UI and the commands take an empty one. `tidemark-lab verify` goes on waiting for three replicas, as it should, and indexes the list only in a scenario without moves. A backup did not cope, and the nodes that a partition is leaving were named nowhere. That is [L66](l66-a-backup-finds-no-replica.md), which is fixed.
