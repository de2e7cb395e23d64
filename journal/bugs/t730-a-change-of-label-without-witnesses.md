# T730: without witnesses, a pair still shows both series when a label changes

Area: Queries, the UI and the commands

**This bug is open.** It is what the fix of [T201](t201-a-pair-shows-both-labels.md) has left, and its author found it by reading that fix.

## Known issue

When a target changes a label, a pair can show the old series beside the new for up to a scrape interval, so a join can fail and a count can page. This happens in the ten minutes after a tenant is resharded. In a cluster with more nodes than replicas, it can also happen to a target that has only a few series. Give such alerts a `for` of more than one interval.

## The cause

A series learns [which half speaks](../one-half-speaks-for-a-target.md) from the target's other series on the node that reads it. Near a resharding the coordinator chooses between the halves, and has only the selected series. And a target's series are spread over two partitions, of which a node may hold one. With `n` other series, the chance that it has none is at most one in 2 to the power of `n`. A node that lacks `up` also gives up on a target of over 50,000 series.

## What would fix it

The task that fetches halves could fetch their witnesses too, and a node could ask a peer for a target's `up`. Both need new messages, and neither has been tried.

## The test

`TestAPairShowsOneSeriesWhileALabelChangesAfterAResharding` is marked as expected to fail.
