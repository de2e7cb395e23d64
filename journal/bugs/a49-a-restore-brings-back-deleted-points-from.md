# A49: a restore brings back deleted points from blocks that were set aside

Area: Storage, backups and imports

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: apply the bucket's deletions in a restore.

## The fix

*What was deleted stays so.* The bucket has a copy of each deletion for some seconds. Before that goes, the catalog's leader now reads the heads of its partitions. If one names a list that was set aside, or is of an earlier life of its log, the copy moves to `kept-deletions` (`deletion/kept.go`). A restore from the bucket takes the points of both kinds of copy out of every list that is from before the deletion's place in the log.

To keep the tombstones in the head would have changed when every shard purges.

## What it cost

One read of each partition's head for a deletion. Beside blocks that are set aside, a deletion's selectors stay in the bucket until an operator removes them. A restore fails if it cannot read those. Deletions that the bucket had forgotten before a late write was set aside, or before this release, are not known, and nor are those made while `CLUSTER/shared` is there, which may be a copy's.

## The tests

`TestARestoreFromTheBucketBringsNoDeletedPointOfABlockThatWasSetAside` restores before and after the cluster has forgotten the deletion. `TestADeletionTakesOnlyItsOwnPointsOutOfAnEarlierList` has what must stay.
