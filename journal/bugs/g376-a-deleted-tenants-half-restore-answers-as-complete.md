# G376: a deleted tenant that is half restored answers short as complete

Area: Storage, backups and imports

## How it showed

An outside test of b3baedd5 found it. A deleted tenant was restored into its own cluster, and the restore was killed. A complete answer had 116,291 of 240,000.

## The cause

The fix of G343 had the mistake of [G372](g372-a-deleted-tenants-restore-awaits-one-site.md).

## The fix

Any tenant that is not the very one that was backed up is marked while it is loaded, also from a bucket.

## The test

`TestADeletedTenantsAnswersAndRulesWaitForItsRestore`.
