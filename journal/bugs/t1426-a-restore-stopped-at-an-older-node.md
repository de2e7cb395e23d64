# T1426: a restore through a node of 1a1dfa2e loaded nothing if a tenant had a warning

Area: Storage, backups and imports

## How it showed

An outside test of the fixes to the intake found it. No release had it.

## The cause

The fix of A11 sends a tenant's warnings to a route that such a node lacks, and its 404 passed for an outage.

## The fix

The restore names the warnings as left out, goes on, and exits with 3. It sends a cluster that is not finalized only what that can keep.

## The test

`TestANodeThatTakesNoNotesDoesNotStopARestore` in `internal/backup`.
