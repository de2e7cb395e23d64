# S9: on a single node, one flipped bit and a backup took the partition down

Area: Storage, backups and imports

## How it showed

At first only the read of the damaged page failed. After `tidemark backup`, or after nodes were added, every write of every tenant got 503 until a restart. And a damaged file of the last hour stopped all sealing in its partition.

## The cause

A backup and a transfer marked the replica as damaged, to be copied from another, though there was no other. Sealing read all of a period or none.

## The fix

The log no longer takes a group's only voter out of service for damage to an open replica. An operator can [give a damaged block up](../../docs/storage.md#giving-up-a-lost-block), and the partition can then grow again. Until then a backup leaves the block out, names it and exits with 3.

The only replica seals a period without the pages that fail their checksums, and with one more block, a *record of loss*. That lists the series which it could not read, and between which times. Reads of those go on failing, and backups exit with 3, until the operator gives the record up. Sealing without a record would have made answers short in silence. An error from the disk may pass, so it still stops the sealing.

## The tests

`TestABackupDoesNotTakeDownAnOnlyReplica` and `TestGrowingDoesNotTakeDownAnOnlyReplica` are the first cases, on real processes. They fail with the program from before the fix. `TestOneDamagedPageDoesNotStopSealing` is the first case of the sealing, and fails unless a loss may be recorded, as `TestNoLossIsRecordedWhileAnotherReplicaMayHaveThePoints` shows. `TestAnOnlyReplicaSealsAndIsBackedUpAroundADamagedPage` goes through it all on real processes.

## What it cost

Until a damaged block is given up, its partition gets no more replicas, and backups lack all of it, good pages too. Backups fail while a damaged file waits to be sealed, which is up to an hour. Lists have a new field from cluster version 3. Below that, a damaged page still stops the sealing. A series counts as lost for the whole span of its tenant in the damaged file, which is an hour at most unless there was backfill.

## What failed first

At first a damaged block on the only replica still made every backup fail until it was given up. And the first record of loss covered only chunk files, so a damaged index file still stopped the sealing. The series that such a page named are unknown, so the record then marks all of their tenant's reads of that time.

## How it was attacked

The first test goes on to give the block up and take a backup. The test of sealing restarts the shard, and reads the lost series before and after its loss.

A second reader ran the two first cases on real processes again as they were written, and they passed. With the record of loss switched off, the test of sealing failed for both kinds of file. Deleting a tenant that shared a record found [D16](d16-later-tenant-inherits-a-loss.md).
