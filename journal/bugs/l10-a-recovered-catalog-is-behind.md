# L10: after the catalog was recovered from behind its partitions, a rule group never ran and deletions missed

Area: Joining, replacing and recovering

## How it showed

A group that had been edited just before the loss was never evaluated again. If the lost change was a resharding, `delete_series` gave 204 and left 72 of 100 points.

## The cause

The partition waited for a revision of the group that the catalog had lost. A deletion went to as many partitions as the catalog said, while writes follow the partitions' own fences.

## The fix

Less is lost, since the catalog goes on from the newest copy on any survivor. The restarted catalog gives every rule group a new revision. A partition's answer to a deletion says for which shard size it has a fence, and the deletion goes on to those partitions too.

## The tests

`TestARuleThatWasEditedBeforeARecoveryStillFires` and `TestADeletionReachesPartitionsThatTheCatalogHasForgotten` are the cases that first showed it. They were seen to fail on 18c2b0d, and pass.

## What it cost

After a recovery of the catalog, each rule group is defined again once. The answer to a deletion has a new field, which release 0.1.0 ignores.

## What failed first

As first written, both tests would have lost nothing under the new `recover`, since the healthy survivor's copy had the change. They now put that copy back too.

## How it was attacked

Only in that way.

A second reader read the change and reran the first case, and tried nothing else.
