# G247: a tenant that is newer than the backup loses all, unmarked

Area: Queries, the UI and the commands

## How it showed

An outside test of 83ec5e3e found it, as a hole in the fix of E503. f5a61808 marks no restore of a backup at all.

- **Kind:** wrong answer
- **Takes:** plain use
- **Promise:** B10. docs/backup.md: "answers about that gap, until the senders are back, are marked incomplete".
- **Shown:** at 83ec5e3e. The control, in which the tenant precedes the backup, passes. f5a61808 marks no such gap at all (E503), so this is a hole in that fix.

A tenant begins after the backup, and the cluster is lost. The restored cluster has 0 of its 10 samples, and calls the answer complete, before and after its sender is back.

## The cause

Sure. `admitSenders` marks only the backup's tenants. A promotion of all has `UnseenUntil` for this, and a recovery `ForgottenAt`. A restore of a whole backup needs the same.

## The fix

The restore of a whole backup or bucket into another cluster notes its time in the catalog. Until `_default` accepts that loss, answers for a name without a tenant are marked, and a tenant that is made meanwhile gets the mark of a loss. A tenant that the cluster had before the restore is taken for its own.

## The test

`TestATenantThatIsNewerThanABackupIsMarkedAfterItsRestore` and `TestATenantThatARestoredBackupLacksIsMarkedUntilThatIsAccepted`.

## What it costs

A tenant that is truly new is marked too, if nobody has accepted the loss or given `--no-gap`.
