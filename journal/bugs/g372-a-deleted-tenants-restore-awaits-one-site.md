# G372: the restore of a deleted tenant awaits only its first site

Area: Storage, backups and imports

## How it showed

An outside test of b3baedd5 found it. A tenant with two sites was deleted, and restored into the same cluster. The second site paged as dead.

## The cause

The fix of E504 asked whether the cluster is another. It should have asked whether the tenant is.

## The fix

`isNewHere` asks that.

## The test

`TestARestoredTenantWaitsForItsSecondSite`.
