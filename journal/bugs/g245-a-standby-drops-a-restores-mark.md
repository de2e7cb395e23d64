# G245: the standby of a restored cluster drops the mark of its gap

Area: Queries, the UI and the commands

## How it showed

An outside test of 83ec5e3e found it, as a hole in the fix of E503. f5a61808 marks no restore of a backup at all.

- **Kind:** wrong answer
- **Takes:** plain use: a restored cluster gets a standby
- **Promise:** B10. docs/backup.md: "answers about that gap, until the senders are back, are marked incomplete". docs/regions.md lists "the warnings and marks on answers" as copied (F3).
- **Shown:** at 83ec5e3e. The control, with the mark of a restore from the bucket, passes. f5a61808 marks no such gap at all (E503), so this is a hole in that fix.

The restored cluster marks the time since its backup. Its standby answers the same query with 0 of 10 samples, as complete, and still does once it is promoted.

## The cause

Sure. The mark is in `TenantRecord.Awaiting`, which no `Profile` carries, and `lostAt` (catalog/mirror.go) does not know it. `promote` also overwrites `Awaiting`. `restoreMark` carries it over a backup; do the same here.

## The fix

The gap counts among the losses that a standby is told of. There it marks all times up to the restore, until the same acceptance ends it.

## The test

`TestEachNewerBackupHasAGapOfItsOwnWhichAStandbyIsToldOf`.
