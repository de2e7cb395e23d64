# T730: without witnesses, a pair still shows both series when a label changes

Area: Queries, the UI and the commands

**This bug is open.** It is what the fix of [T201](t201-a-pair-shows-both-labels.md) has left, and its author found it by reading that fix.

## Known issue

When a target changes a label, a pair can show the old series beside the new for up to a scrape interval, so a join can fail and a count can page. This can happen to a target that has only a few series, in a cluster with more nodes than replicas. It also happens to a target whose `up` is not sent, in a read that reaches across a resharding. Give such alerts a `for` of more than one interval.

## The cause

A series learns [which half speaks](../one-half-speaks-for-a-target.md) from the target's other series on the node that reads it. But a target's series are spread over two partitions, of which a node may hold one. With `n` other series, the chance that it has none is at most one in 2 to the power of `n`. A node that lacks `up` also gives up on a target of over 50,000 series. Near a resharding the coordinator chooses between the halves, and fetches only `up`.

## What would fix it

A node without witnesses could ask a peer for the target's `up`, or tell the coordinator to choose, as it does near a resharding. Both need a new message, and neither has been tried.

## The test

`TestANodeWithOnlyOneOfATargetsSeriesShowsAChangeOfLabelOnce` is marked as expected to fail.
