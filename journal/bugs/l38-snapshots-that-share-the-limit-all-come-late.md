# L38: snapshots that shared a node's limit all came too late, again and again

Area: Joining, replacing and recovering

## How it showed

Seed 2206 of the log's simulation never healed. That was first taken for [a mistake in the test](../changed-fault-tests.md#a-snapshot-cannot-come-faster-than-its-limit). But the very same history healed in 23 s when the new node was made to fetch one snapshot at a time.

## The cause

A node fetches up to eight snapshots at once, within one limit of bytes a second. If the leaders' logs turn over meanwhile, each is out of date when it arrives. All were then fetched together again, so none was ever in time, though each alone would have been.

## The fix

A replica whose last snapshot was held up by the limit, and that needs another without having got any further, takes turns with the others like it. Nothing changes for the first attempt, or for a node that is below its limit.

## The tests

`TestANewNodeCatchesUpThroughATightLimitOnSnapshots` in `test/sim/logs` was seen to fail without the fix, and passes. Seed 2206 was run again with the first estimate of capacity, and the calm that had failed now heals. A later one does not, in which even a single snapshot takes longer than the log lasts.

## What it cost

Replicas that have been too late once are rebuilt one after another, and one whose source hangs keeps the others waiting for 30 s.

## What failed first

Nothing.

## How it was attacked

A second reader made a source hang, and no replica that took turns caught up, which is [L40](l40-a-hung-snapshot-holds-others.md).
