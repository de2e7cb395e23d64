# T408: the restore that fills in lost points undid every tenant's later edits

Area: Storage, backups and imports

## How it showed

An outside test of the operator's tools lowered an alert's threshold and changed its receiver after a backup. It then gave up another tenant's lost block, and restored as the manual says. The edited alert never paged, and another went to the former receiver. The restore named nothing and exited with 0.

## The cause

*Filling in lost points undoes nobody's later edit.* A restore posted the backup's settings, groups, pager and dashboards without looking at the cluster's, and made a silence again that had been expired early.

## The fix

`backup/edits.go` decides for each item, by how the tenant stands to the backup, and names every difference. `--replace` goes back to the backup's. [The design](../restores-and-edits.md) has the options.

## What it cost

Two new changes of the catalog from cluster version 10, and about 60 bytes there for each item of a tenant that was restored or recovered. A restore reads the target's catalog twice. Whoever restored in order to undo a mistaken setting now needs `--replace`. An edit in the seconds between that second reading and the loading of its group can still be replaced, if the backup's group is newer than the one before the edit.

## The tests

`TestARestoreUndoesNoLaterEditUnlessItIsAskedTo`, `TestALaterBackupReplacesWhatAnEarlierOneBroughtAndNothingElse` and `TestARestoreBringsBackDeletedThingsUnlessItFillsInALostBlock`.
In `TestARestoreAfterARecoveryBringsTheLostEditsAndKeepsTheLaterOnes` the oracle is a second cluster that gets every edit and loses none. All fail with the program of 1a1dfa2e.
