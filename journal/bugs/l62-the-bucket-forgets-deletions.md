# L62: a recovery brought back deleted data, though the cluster had a bucket that could have remembered

Area: Joining, replacing and recovering

## How it showed

The fix of [L11](l11-recover-brings-back-deletions.md) left this. One node of three was down while a tenant's series were deleted, and the other two were then lost. After `recover` the series were back. The bucket had survived, but knew nothing of the deletion.

## The cause

A deletion was kept only on nodes.

## The fix

The bucket now has a copy of each deletion, of series or of a tenant, for as long as the catalog keeps it. The node that makes the deletion writes the copy before it answers. The catalog's leader adds those that are missing, and deletes those that every replica has.

A node notes its `--bucket` in its data folder, so that the operator cannot forget to give it. `recover` reads the copies, and treats them as it does those that a survivor knows of. A catalog that is revived learns a tenant's deletion from them too. If the bucket cannot be read, `recover` changes nothing until it can, or is given `--without-bucket`.

## The tests

`TestRecoverRepeatsTheDeletionsThatOnlyTheBucketKnowsOf` in `test/cluster` was seen to fail without the fix, and passes. It also requires that later points are kept, and that the copies go. `TestTheBucketComesToHaveTheDeletionsOfTheCatalog` tests the leader's part. Both use a folder as the bucket.

## What it cost

- A deletion waits for one small write to the bucket, and for 2 s at most. The catalog's leader lists one folder every five seconds while there are recent deletions, and otherwise once after a change of the catalog.
- A deletion's selectors are in the bucket until every replica has it, which is some seconds unless a node is down.
- `recover` needs the bucket's credentials.
- There are new objects in the bucket, from cluster version 5, and a new file in the data folder, which earlier releases ignore.

## What is left

A deletion does not fail with the bucket, since a bucket that is down must stop nothing. So one is still lost if the bucket is down from before it until the loss of all the nodes that know of it. Nothing that survives has heard of it then, which is L11.

## How it was attacked

A second reader undid the fix and saw its test fail, and found two bugs that it had caused. A recovery repeated the deletions of a copy of the cluster, which lost acknowledged points ([L70](l70-a-recovery-repeats-a-copys-deletions.md)). A bucket that hung stopped deletions ([L71](l71-a-bucket-that-hangs-stops-deletions.md)). Both are fixed. Since [L80](l80-a-copy-at-the-same-addresses.md), `recover` repeats only those of the bucket's deletions that the operator chooses.
Writes went on with an S3 address that never answered. `recover` is no part of the public interface, and needs no new flag on a node without a bucket.
