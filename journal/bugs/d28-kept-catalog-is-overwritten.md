# D28: a catalog that was kept from before a recovery could be overwritten

Area: Storage, backups and imports

## How it showed

A reader of the fix of [D21](d21-busy-copy-overwrites-the-catalog.md) saw it. A cluster that starts twice from old disks can lose two different catalogs of one version. The second then replaced the first in the bucket, which may have been the only copy of some rules or settings.

## The cause

The kept catalog was named by its version alone, and a log that has gone back uses its versions again.

## The fix

The name also has a hash of the content: `catalogs/CLUSTER-before-recovery-N-HASH`. A save that is tried again writes the same object, and so keeps no further copy.

## The tests

`TestAKeptCatalogIsNotReplacedByAnotherOfItsVersion` in `backup` fails without the hash, and passes. It calls the function that keeps a catalog. The two starts were not played with real processes.

## What it cost

A longer name. A restore takes any name under `catalogs/`, so no reader had to change.

## What failed first

Nothing.

## How it was attacked

A second reader read the fix, and found nothing. They ran no case of their own.
