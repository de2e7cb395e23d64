# S9: on a single node, one flipped bit and a backup took the partition down

## How it showed

At first only the read of the damaged page failed. After `tidemark backup`, or after nodes were added, every write of every tenant got 503 until a restart. And a damaged file of the last hour stopped all sealing in its partition.

## The cause

A backup and a transfer marked the replica as damaged, to be copied from another, though there was no other. Sealing read all of a period or none.

## The fix

The log no longer takes a group's only voter out of service for damage to an open replica. An operator can [give a damaged block up](../docs/storage.md#giving-up-a-lost-block), and backups and growth then work again.

## The tests

`TestABackupDoesNotTakeDownAnOnlyReplica` and `TestGrowingDoesNotTakeDownAnOnlyReplica` are the first cases, on real processes. They fail with the program from before the fix.

## What it cost

Until the block is given up, backups of its partition fail, and it gets no more replicas.

## What failed first

Nothing.

## How it was attacked

The first test goes on to give the block up and take a backup.

No second reader has attacked it yet.
