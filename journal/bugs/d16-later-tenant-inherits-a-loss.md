# D16: a later tenant of a name inherited a deleted one's record of loss

Area: Storage, backups and imports

## How it showed

A second reader found it in the fix of [S9](s9-only-replica-taken-down.md). A damaged index page had series of two tenants. One was deleted, and its name used again. The later tenant's reads that reached back to that hour failed, so its rules would have waited.

## The cause

The record stays for the other tenant, and its mark for unknown series took no account of deletions.

## The fix

The mark does not count for a tenant that has been deleted since.

## The tests

`TestALaterTenantDoesNotInheritADeletedOnesLoss` in `shard` is the first case, and failed without the fix.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

The test also demands that the other tenant's reads stay marked.

A second reader ran its test again, which passed, and read the change. No new case was tried.
