# U103: answers were complete after a lost block was given up

Area: Storage, backups and imports

## How it showed

The manual said so, and two tests demanded it.

## The cause

Giving a block up was taken as the acceptance of its loss. But it is also the step that must precede the restore of its points, so answers were short and unmarked until that had run, and rules recorded from them.

## What fixed it

[A recovery is a state with an end](../open-recoveries.md). Giving up opens one for the block's tenants and its span of time, before the block is dropped. `TestAnOnlyReplicaSealsAndIsBackedUpAroundADamagedPage` requires the mark, and none for the other tenant.
