# S6: with a bucket, a recovery from a replica that missed a merge left its older points unreadable

Area: Joining, replacing and recovering

## How it showed

A replica was down while the others merged a day's blocks and deleted the inputs from the bucket. They were then lost. After `recover`, the points that this replica had itself acknowledged were missing from answers, which were marked incomplete until an operator had restored from the bucket and given up the missing blocks.

## The cause

The survivor's list named blocks that were gone. Their points were in the merged block, which only the lost replicas' list named.

## The fix

A leader that finds blocks missing from the bucket now looks there for a later list of its own ID. It copies the points out of that list's blocks into new ones, and publishes those in place of the missing, in the same step in which its list gets a new ID. The code is `internal/shard/salvage.go`.

It takes only the tenants and times of the missing blocks, and only series that its own list had sealed. It applies again every deletion after its last sealed period, since the two logs may number those differently. If the later blocks are lost too, the missing ones stay listed, and answers stay marked. By reading, the same goes if the lost replicas had given their list a new ID and deleted the last list of the old one. `restore --from-bucket` and [giving up the blocks](../../docs/storage.md#giving-up-a-lost-block) then still bring the points back.

## The tests

`TestARecoveryFromAReplicaThatMissedAMergeKeepsWhatThatReplicaHad` in `test/cluster` is the first case. It now requires all 40 points before any restore. It was seen to fail on 16d2cac, and passes.

`internal/shard/salvage_test.go` has the copy itself, series and tenants whose numbers have been given again, a deletion after the recovery, and the loss of the merged block.

## What it cost

Answers about that time are marked until the copy is done, which begins within about ten seconds of the start and takes as long as a merge. The bucket then holds those points twice. No format changed.

## What failed first

The first plan was to adopt the merged block as it is. By reading, that would give points to the wrong series and tenants, since the survivor hands out again the numbers that the lost replicas gave after it stopped.

The first case then failed once more, because a replica had meanwhile been made to wait until another has seen a new block in the bucket. A sole survivor waited for the lost nodes, and so never used any new block. Nodes that are gone for good are no longer asked.

## How it was attacked

A second reader saw the first case and three of the shard's tests fail without the copy, and ran the first case again. Together with a leader that had gone back, the copy kept the earlier blocks from ever being deleted, which is [D25](d25-salvage-forgets-the-predecessors.md).
