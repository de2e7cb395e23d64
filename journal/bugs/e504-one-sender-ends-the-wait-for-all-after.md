# E504: one sender ends the wait for all after a restore

Area: Storage, backups and imports

Harm: False pages

Cause: Tools and the UI

**A part of this bug is open.**

## Known issue

After a restore from a bucket, the first live write stands for all of a tenant's senders. A second site that returns over 90 s later pages as dead, though it has kept its samples. No test shows it yet.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** An ordinary fault, after a restore or promotion
- **Promise:** B1, D21
- **Source:** `docs/backup.md`, "The wait for the senders"; `journal/restored-tokens.md`, "What it does not do"

## What is fixed

A backup's partitions know the tenant's sources. If there were several of more than one host, the restore tells the cluster how many, and the wait lasts until it has heard as many. [The design](../a-restore-awaits-each-site.md) has the options. A promotion [holds the alerts of each series that has not come over](../what-a-takeover-keeps.md).

A bucket has no state of the watermark, so a restore from one knows of no sites.

## The tests

`TestAfterARestoreEachSiteIsAwaited`, `TestATenantHasAsManySitesWhereverTheyWrite` and `TestARestoredTenantWaitsForItsSecondSite`.
