# V1: a partition that was listed with three replicas stopped when one failed

Area: Joining, replacing and recovering

## How it showed

A node was replaced, and a second was killed just as `/admin/partitions` listed three replicas again. Every partition that had just been listed so had no leader. If the second disk was lost too, that was for good. `test/faults` met this by itself now and then.

## The cause

The leader promoted the replacement before it demoted the dead voter. For a moment there were four voters, of which all three live ones were needed. The admin API leaves out voters that have been replaced, so it showed three.

## The fix

Once the learner has caught up, the leader demotes the dead voter, removes it, and only then promotes (`promote` in `core/membership.go`). Taking a dead voter away never raises the number of live ones that a majority needs. A voter that leaves alive keeps the old order.

## The tests

`TestAReplacementThatVotesCanStandInForASecondLoss` in `internal/multiraft` was seen to fail without the fix. `TestAPartitionListedWithThreeReplicasSurvivesTheLossOfOne` in `test/cluster` is the case that first showed it, and passes.

## What it cost

A replacement votes two changes of members later than before. No format changed.

## What failed first

Nothing. One moment is left: if the leader fails after it has committed the promotion and before anyone has heard so, the group waits for it. Since [L49](l49-a-replacement-is-listed-too-early.md) the replacement is not listed during that moment.

## How it was attacked

500 seeds of the log's simulation pass, which cut the power at promotions and demotions.

A second reader read the change and reran the first cases, and tried nothing else.
