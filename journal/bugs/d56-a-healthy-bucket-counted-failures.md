# D56: a healthy new cluster counted failures of its bucket

Area: Storage, backups and imports

## How it showed

The page of [D46](d46-a-lagging-listing-hides-a-later-list.md) gave it as a cost: until a partition had saved a list, each read of `latest` counted in `tidemark_bucket_failures_total`. No alert of ours, status page or test read that metric. But the runbook sends the operator to it, and an alert of their own on it would have paged for nothing.

## The cause

Every error of a read counted, also the answer that there is no such object.

## The fix

That answer to the read of a record counts as a request, and not as a failure. A block that is missing still counts.

## The test

`TestAHealthyNewBucketCountsNoFailure` in `internal/shard` found a failure without the fix. It also checks that a damaged `latest` counts.

## What it cost

A saved list that is listed and missing no longer counts there. A job that needs it still fails, and counts in `tidemark_compactor_failures_total`.

## What failed first

Nothing.

## How it was attacked

A second reader watched the metric on three real nodes that sealed every ten seconds, through deletions, a resharding, queries that hung up and a restart. With a folder for a bucket, none of over 7,000 reads counted as a failure.
With a real S3 server about one in eight did, for another cause, which was [P66](p66-requests-that-were-called-off-counted-as-failures.md).

They then moved the bucket away for 40 s, to see whether the fix hides a bucket that is gone. It does not. With S3, reads, writes and listings counted. A folder that is gone answers that it has no such object, and lists nothing, but its writes and the reads of its blocks counted.
