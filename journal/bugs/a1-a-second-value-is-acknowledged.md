# A1: a second value gets 2xx and is not kept, if only the bucket has the first

Area: Storage, backups and imports

We had chosen it as a limit, in [second values](../second-values.md). A review of our limits listed it as a bug, since plain use meets it.

## How it showed

A backfill over points more than three hours old got 2xx, and queries went on returning the old values.

## The cause

Reading back passed over the blocks that were not on the leader's disk, or that recorded a loss.

**The rule:** a point is acknowledged or refused only once every block that may have an earlier value has been read. Where the node cannot tell, the answer is 503.

## The fix

`Shard.ReadBack` reads through the cache, for all series.

The obvious way was to treat them as deltas were treated. But the list of a tenant's forgotten series covers 19 hours at a time, and for deltas it was read from the bucket too.
So a retry of a current delta could get 503 while the bucket was down, and that would have spread to all points.
The list is now made from this disk alone, and names the blocks that it has left out. Only a batch that reaches into one of those searches the bucket, and only for its own span.

## What it costs

- A point over three hours old may get 503 while the bucket is down, or until a lost block of its time is given up. A sender with a backlog that old waits too, and so do the alerts on [its own series](t880-one-old-point-holds-every-alert.md).
- Once a tenant has forgotten series, each batch of an import searches the indexes of the blocks of its time, and brings them into the cache. We did not measure that.

No format changes. A leader of the last release still answers in the old way.

## The tests

`TestWithABucketWhatIsAcknowledgedIsReadAndWhatIsRefusedNeverIs` in `shard` plays seeded histories against an oracle that knows nothing of storage.
`TestWhileTheBucketIsDownOnlyPointsOfItsTimeCannotBeCompared` has both sides of the outage.
