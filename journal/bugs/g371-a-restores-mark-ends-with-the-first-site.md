# G371: a restore's mark ends with the first site if the tenant has no rules

Area: Storage, backups and imports

## How it showed

An outside test of b3baedd5 found it. One of two sites moved to the restored cluster, and the other went on writing to the old one. From 90 s later, answers without the second were complete.

## The cause

The fix of E504 told the cluster of the sites only for a tenant whose rules wait. The end of the mark goes by that number too.

## The fix

It is told for every tenant that is new there.

## The test

The outside test's script. `TestARestoredTenantWaitsForItsSecondSite` has only a tenant with rules.
