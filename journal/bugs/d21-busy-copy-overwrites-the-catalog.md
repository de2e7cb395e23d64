# D21: a busy copy overwrote the newer rules and settings in the bucket

Area: Storage, backups and imports

## How it showed

We found it by looking for the cause of [D19](d19-copy-that-is-restarted-at-once.md) elsewhere. A node started from an old copy of its disk, and its senders made ten new tenants at once. Its first save replaced the bucket's catalog, which had the only copy of a newer rule, and kept nothing.

## The cause

A catalog was taken to have gone back only if its version was below the saved one's, or had leapt as in a recovery. The copy's had grown past it.

## The fix

It is that of D19. The leader takes its snapshot, commits a random mark to the catalog, and saves the snapshot with that mark. A catalog that lacks the mark in the bucket first copies the saved one to `catalogs/CLUSTER-before-recovery-N`, if their settings, rules or pagers differ.

## The tests

`TestABusyCopyOverwritesNoNewerRulesInTheBucket`, a slow test in `test/cluster`, is the first case. It failed without the fix, and passes. It also checks that a plain restart keeps nothing. `TestOnlyACatalogWithTheMarkOfASaveHasAllThatWasSaved` in `catalog` checks what is remembered.

## What it cost

From cluster version 4, a cluster with a bucket makes one more change of the catalog for each save, so at most one in ten seconds.

## What failed first

Nothing.

## How it was attacked

A second reader saw the first case fail with the marks turned off, and pass with them. By reading, a change that comes between the snapshot and its mark is saved the next time, and a failed first save looks at the bucket again. Also by reading, a kept catalog is named by its version alone, so two starts from old disks that each keep the same version leave only the later. That became [D28](d28-kept-catalog-is-overwritten.md).
