# T925: a stale marker does not give way to a later value

Area: Queries, the UI and the commands

An outside test of clients and connectors found it.

## How it showed

A value got 400 if its series already had a stale marker for that millisecond. In the other order both get 2xx, and the value is read.

## The cause

Of two points for one time the first stays, in the head, in files and in every merge of blocks. Reading back forgives a marker that comes second, but cannot make one that came first give way.

**The rule:** a stale marker gives way to a value, in either order.

## The fix

A leader that reads back a marker in a value's place proposes the batch once more, with that value as a [replacement](../../docs/formats/batch.md#a-replacement). The first replacement outranks all other points of its time, in whatever order files are merged. The leader then reads back again, so of two values that race, one gets 400.

| Option | Why not |
|---|---|
| Every merge prefers a value to a marker | Replicas of two releases would make different things of one log, and values that got 400 would come back. |
| A new kind of marker that gives way | Every marker would take the new path, and a reader that missed it would show a NaN. |

## What it costs

Such a batch takes a second entry and a second reading back. The block that has a replacement has no downsampled points of that series. It needs cluster version 10, and the value gets 400 until then.

What rules record is not read back, so their first result stays, even if it is a marker.

## The tests

`TestTheFirstValueIsReadWhereverTheMarkersOfItsTimeLie` in `shard` plays numbers, histograms and both kinds of marker across snapshots, restarts, seals and merges. `stale_first_test.go` in `intake` has the first case, a race, and a cluster that is not finalized.
