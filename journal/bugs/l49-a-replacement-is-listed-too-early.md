# L49: a replacement was listed as a replica before it could stand in for the leader

Area: Joining, replacing and recovering

## How it showed

`TestAPartitionListedWithThreeReplicasSurvivesTheLossOfOne` in `test/cluster` failed once, in its third round, on a crowded machine. Its message was not kept. Six more runs, under less load, passed.
It failed about when it counts the partitions without a leader, which points to the moment that [V1](v1-replacement-needed-every-voter.md) left. That this was the cause is not proven.

## The cause

The admin API listed the voters that the leader knows. If the leader fails after it has committed a promotion and before anyone has heard so, the others still count two voters, and wait for it. Nothing is lost if it returns.

## The fix

A leader knows how far each follower has seen the log committed. It reports the voter that it has just promoted as `Unannounced` until every voter that it still hears has seen that promotion, or [a majority without itself](l52-a-stuck-voter-hides-a-replacement.md), and the admin API leaves such a voter out.
Elections, commits and the balancer are as they were. The moment itself remains, but the partition is listed with two replicas during it, and the new node as `syncing`.

## The tests

`TestAReplacementThatTheLeaderListsCanStandInForThatLeader` in `internal/multiraft` loses the leader's last messages at each of 200 moments. Without the fix, three of those were seen to leave the group without a leader. The test [had to learn what is listed](../changed-fault-tests.md#the-voters-that-a-leader-lists).
The test in `test/cluster` was run again once, and passed. So do 500 seeds of the log's simulation.

## What it cost

A new replica is listed one round trip later. A status report has one more field, which earlier releases ignore, so the fix needs this release on the leader and on the node that is asked.

## What failed first

Nothing.

## How it was attacked

A second reader undid the fix, saw its test fail, and found three more bugs, which are fixed. Replicas were still listed too early if the status poll was slow ([L50](l50-a-slow-poll-lists-the-goal.md)), and while a single node grew ([L51](l51-newcomers-are-listed-during-a-joint-change.md)). And the fix could keep one of five from being listed at all ([L52](l52-a-stuck-voter-hides-a-replacement.md)).
With those fixes the test in `test/cluster` passed four times of four, two at a time on three cores that other tests kept busy. It passed four more with all four clusters on one core.
By reading, a leader that has been cut off for over a second and a half lists the new voter again, since it hears nobody who is unaware. It has stepped down by then, so the partition is listed without a leader.
