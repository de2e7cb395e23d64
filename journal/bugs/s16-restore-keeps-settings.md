# S16: a restore did not replace settings, and could refuse a deleted tenant

Area: Storage, backups and imports

## How it showed

A wrong `alertmanager_urls` that was set after the backup was still there after the restore. A tenant that had grown from 8 to 12 partitions and was then deleted could not be restored.

## The cause

Settings are merged, and the restore sent only those that the backup had. And a name keeps its shard size after its tenant is deleted.

## The fix

The restore sends null for each override that the backup lacks, for the defaults too, but never for the retention or the shard size. If the settings are refused, it sends them once more without `partitions`. Always creating the tenant first and widening it afterwards would put its history into the narrower layout.

## The tests

`TestARestoreReplacesATenantsSettings` and `TestADeletedTenantThatHadGrownCanBeRestored` are the first cases, on real processes. They fail with the program from before the fix.

## What it cost

A full restore now removes defaults that were set in the new cluster beforehand, as the documents always said.

## What failed first

Nothing.

## How it was attacked

The test that a restore never shortens a retention still passes.

A second reader ran the first cases again as they were written, and they passed. The code was read, and nothing else was tried.
