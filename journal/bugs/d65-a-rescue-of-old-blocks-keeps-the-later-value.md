# D65: a rescue of points from before cluster version 7 can keep the later of two values

Area: Storage, backups and imports

**What is left of this bug is a limit,** as the last section argues. It was left by the fix of [D26](d26-rescued-points-come-last.md).

## How it shows

A series was sent two values for one time, before cluster version 7. The block that has the first is lost, and the operator gives it up. Two followers never saw that block, and each has lost a part of what it was made of. One has kept the first value and the other only the second. Reads can then give the second, which breaks promise D9.
This was played in one process, and has not been seen on real nodes.

## The cause

Such a block does not say which periods it was made of, and blocks are never converted. So the order of the followers' answers decides.

## The test

`TestTheFirstValueStandsThoughItIsFromBeforeAnUpgradeAndNoFollowerHasAllOfTheLostBlock` in `internal/shard` is marked as expected to fail. It has two stories. In both, the follower with the older list saves its own files, and the other saves an old block.

1. The files have both values, and the block has only the second.
2. The files have only the second. The block was merged from both periods, and has the first.

## What failed

The commit "shard: try putting a follower's own files before another's old block in a rescue" did what it says. The first story then kept the first value in both orders of the answers, and the second story lost it. The opposite rule would only exchange them. We reverted it in the next commit.

## What was not built

The leader could compare the points. A block that has a point which the other follower's files lack must begin before those files, and so goes first. That needs a pass over both answers, and still cannot tell a write from its exact repetition in a later period.

## How it was checked

A second reader applied the attempt again. The first story held, and the second failed, as this page says.

## Why it is settled

Let one follower's files have the values 2 and then 1, and the other's old block have 1. That block may be of the last period alone, and then 2 came first. Or it was merged with an earlier period that had 1 too. Nothing records which, and the block that knew is lost. Comparing points would mend the test's two stories, but not this one.
To keep neither value would lose an acknowledged point, and to refuse would leave the answers marked for good. An operator who gives a block up accepts the loss of any of its points, and so of a first value.

`TestEitherValueMayStandIfItIsFromBeforeAnUpgradeAndNoFollowerHasAllOfTheLostBlock` asserts that one of the two acknowledged values stands, and the same on every replica. No block that is sealed today can be affected.

Second reading: agreed. The third story has no evidence left to go by, and both values were acknowledged. Comparing points would only narrow the limit, for blocks that nothing writes any more. The test runs both stories in both orders, and demands one answer from all replicas.
