# P25: deleting a tenant that never existed reported success at the end of an outage

Area: Checking the fixes

## How it showed

In the story `commands`, `tidemark tenant delete nox19 --yes` said "nox19 is deleted" and exited with 0, twice. There had never been such a tenant. Each time the node had just lost the catalog, and the command took 10 s or more.

## The cause

The fix of [U11](u11-deleting-from-no-tenant.md) looks the tenant up first, but stopped only at a 404. The look-up got 503, the catalog came back, and the deletion succeeded, as it does when there is nothing to delete.

## The fix

Any failure of the look-up now stops the command before it deletes, but for the 403 of a token that may not read. That goes for `tidemark delete` too.

## The tests

`TestADeletionThatCouldNotLookItsTenantUpIsNoSuccess` in `internal/cli` failed without the fix. [The journal of the check](../promise-check-after-the-fixes.md) has the rerun of the story.

## What it cost

Such a command fails, and must be repeated, where it might have succeeded a moment later.

## What failed first

Nothing.

## How it was attacked

The test also has the token that may not read, which must still be able to delete.

A second reader deleted a tenant that never existed, at a real node that was cut from the catalog, and again as the cut ended. The command failed both times, with the 503 and then with the 404. The story `commands` held.
