# T1432: a restore recorded from points that were deleted before the upgrade

Area: Joining, replacing and recovering

## How it showed

An outside test of the fixes to the operator's tools found it. It is [T1341](t1341-a-restore-recorded-from-deleted-points.md), with the backup and the deletion on 1a1dfa2e.

## The cause

Cluster version 9 counts no deletions, and two counts of 0 passed for proof that there had been none.

## The fix

A backup of that version gives only its own records. The restore names what else differs, and exits with 3.

## The test

`TestRulesAreNotTrustedWithABackupFromBeforeDeletionsWereCounted` in `internal/backup`.
