# A53: deleted points stay in the bucket after a node has moved

Area: Storage, backups and imports

## What went wrong

Deleted points stay in the bucket for good once a node has changed its address or path, until an operator removes `CLUSTER/shared`.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: An alert says so.

## Two histories

They are those of [T1303](t1303-a-copy-replaces-a-stopped-originals-heads.md). A node that has moved must remove the blocks of deleted points. A copy whose original is stopped must not, since the original has no others. A longer wait tells them apart no better, as the original may be stopped for any time. No fix was built, and no second reader has checked this.

## The second reader's verdict

The argument holds for blocks that were in the bucket before the move: a stopped original may need them, and no wait tells it from a node that is gone. It does not cover blocks that the node wrote at its new place, which a stopped original has never heard of, yet `CLUSTER/shared` keeps those too. A fix for that part is left to try.

## What fixed it

A deletion that could not be carried out in the bucket [is refused](../open-recoveries.md) with 409, which names the object to remove. Expired points still stay until then, and the alert says so. `TestANodeAtANewPlaceTakesNoDeletionUntilTheMarkerIsRemoved` and `TestANodeThatHasMovedSealsIntoTheBucketAndCostsItsOriginalNoPoint` show the refusal and the way on.
