# E504: one sender ends the wait for all after a restore

Area: Storage, backups and imports

## How it showed

The first live write stood for all of a tenant's senders, so a second site that returned over 90 s later paged as dead. An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** An ordinary fault, after a restore or promotion
- **Promise:** B1, D21
- **Source:** `docs/backup.md`, "The wait for the senders"; `journal/restored-tokens.md`, "What it does not do"

## The fix

A backup's partitions know the tenant's sources, and the bucket now has their number beside the dashboards. If there were several of more than one host, the restore tells the cluster how many, and the wait lasts until it has heard as many. [The design](../a-restore-awaits-each-site.md) has the options and the costs. Senders that the old cluster could not tell apart still count as one, as they did there.

A promotion [holds the alerts of each series that has not come over](../what-a-takeover-keeps.md).

## The test

`TestAfterARestoreEachSiteIsAwaited`, `TestATenantHasAsManySitesWhereverTheyWrite` and `TestARestoredTenantWaitsForItsSecondSite`.
