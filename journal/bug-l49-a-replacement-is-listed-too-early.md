# L49: a replacement is listed as a replica before it could stand in for the leader

**This bug is open.**

## How it showed

`TestAPartitionListedWithThreeReplicasSurvivesTheLossOfOne` in `test/cluster` failed once, in its third round, on a crowded machine. Its message was not kept. Six more runs, under less load, passed.
It failed about when it counts the partitions without a leader, which points to the moment that [V1](bug-v1-replacement-needed-every-voter.md) left. That this was the cause is not proven.

## The cause

The admin API lists the voters that the leader knows. If the leader fails after it has committed a promotion and before anyone has heard so, the others still count two voters, and wait for it. Nothing is lost if it returns.

## The tests

`TestAReplacementThatTheLeaderListsCanStandInForThatLeader` in `internal/multiraft` is expected to fail. It loses the leader's last messages at each of 200 moments, and three to five of those leave the group without a leader.

## What is left, and why

No fix was tried. A leader knows how far each follower has seen the log committed, and could report a new voter only once the others have seen its promotion. Until then the test in `test/cluster` may fail now and then.
