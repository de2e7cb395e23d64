# D56: a healthy new cluster counted failures of its bucket

## How it showed

The page of [D46](bug-d46-a-lagging-listing-hides-a-later-list.md) gave it as a cost: until a partition had saved a list, each read of `latest` counted in `tidemark_bucket_failures_total`. No alert of ours, status page or test read that metric. But the runbook sends the operator to it, and an alert of their own on it would have paged for nothing.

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

No second reader has attacked it.
