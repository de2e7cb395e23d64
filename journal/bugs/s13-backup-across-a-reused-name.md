# S13: a restore gave a later tenant a deleted tenant's points and dashboards

Area: Storage, backups and imports

## How it showed

A tenant was deleted and its name used again while a backup ran. After the restore the later tenant read all 100 of the deleted one's points.

## The cause

The partitions are copied before the catalog, and nothing compared the two.

## The fix

The catalog is read first as well. A tenant whose generation has changed in between is listed in the manifest, and gets its settings and rules but nothing from the archives. All of its own points came after the backup began, so none is owed. Copying its partitions again would never end where names are reused all the time. A backup of one tenant fails if that tenant is deleted meanwhile.

## The tests

`TestABackupGivesALaterTenantNothingOfADeletedOne` is the first case, on real processes. It fails with the program from before the fix. Its proxy has been [changed](../changed-fault-tests.md#storage-backups-and-imports) to wait for the last reading of the catalog.

## What it cost

A new field in the manifest. An earlier release ignores it, and restores such a backup as wrongly as before.

## What failed first

Nothing.

## How it was attacked

Only by that test.

A second reader ran the first case again as it was written, and it passed. The code was read, and nothing else was tried.
