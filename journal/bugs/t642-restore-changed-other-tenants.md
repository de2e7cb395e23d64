# T642: a restore changed the settings of tenants that were not in the backup

Area: Storage, backups and imports

## How it showed

A test of the operator's steps restored another cluster's backup beside a tenant that had its `ha_replica_label` from `_default`. That tenant's sum went from 40 to 120, and paged.

## The cause

*A restore changes only what it restores.* It replaced all of `_default`, and removed what the backup had never set.

## The fix

If an unrelated cluster has a tenant that the backup lacks, its `_default` stays. The restored tenants get what they inherited as their own, as for [T230](t230-inherited-settings-lost.md). Each default that is left out is named, and `--replace` takes them all.

## What else was considered

To pin the old values on the resident tenants would cut them off from the operator's later changes of `_default`.

## What it cost

After a disaster, a sender whose tenant is younger than the backup makes that a resident. The restore then exits with 3, and must be given `--replace` for the defaults.

## The tests

`TestARestoreChangesNoTenantThatIsNotInItsBackup`. It fails with the program of 1a1dfa2e.
