# S5: one lost block stopped all backups, the restore from the bucket, and its neighbours' deletions

Area: Storage, backups and imports

## How it showed

The bucket lost a block with three points of tenant a. No backup finished, not even of tenant b. A restore from the bucket restored nothing. Tenant b's deleted points stayed in the bucket, and its 65th deletion got 503. A rule group that read that day never ran again.

## The cause

Backups and restores took all of a partition or none. Garbage was not collected while any block was missing. Deletions counted as unpurged from the first that could not be purged, whoever's that was. And nothing could take a block off the list.

## The fix

- A backup that has tried every replica asks for the archive without the lost blocks, names them and exits with 3. A restore reads the other blocks, and names a lost one to the tenants that had points in it.
- A block whose tenants are all deleted is dropped without being read.
- A tenant's deletion counts against its limit only while a block that it reaches into is unpurged.
- Objects that are younger than every missing block are collected. Older ones may be what it was made of, and stay.
- An operator can [give a block up](../../docs/storage.md#giving-up-a-lost-block). That is never automatic, since answers are then complete without its points.

## The tests

`TestOneLostBlockDoesNotStopARestoreOfTheOthers`, `TestOneLostBlockDoesNotStopBackups`, `TestOneLostBlockDoesNotStopOtherTenantsDeletions` and `TestOneLostBlockDoesNotStopARuleGroupForGood` are the first cases, on real processes. All fail with the program from before the fix. The last has been [changed](../changed-fault-tests.md#storage-backups-and-imports) to give the block up. In its first form, in which the operator only sends the points again, the group still waited.

## What it cost

A new route. Until the block is given up, its partition keeps all later tombstones, up to each tenant's limit on their size, and older replaced blocks stay in the bucket. A rule that needs the block still waits, and so does its group.

## What failed first

Nothing.

## How it was attacked

Giving up a block that is not lost is refused. A backup of the tenant that had the points exits with 3, and so does its restore.

A second reader ran the first cases again as they were written. Three passed. That of the rule group still failed, and became [D15](d15-lost-block-stops-a-group.md). By reading only, the garbage that is collected while a block is missing cannot be what that block was made of, also after a recovery or under a new ID.
