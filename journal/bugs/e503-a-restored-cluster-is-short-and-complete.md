# E503: a cluster that is restored from a backup calls its answers complete for the time since

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer (silently short)
- **Takes:** plain use of a restore
- **Promise:** "Otherwise the result is explicitly marked incomplete, never silently short" (the brief).
- **Shown:** 2 of 2 runs. Control: 0 of 1.

Five samples are acknowledged before a backup, and five after it. The restored cluster counts five, as complete.

## The cause

It knows that span, since it holds alerts for it, but opens no recovery. A restore from the bucket does. Commit 62f81f8d wrote the difference into `docs/backup.md`.

## The same mistake elsewhere

E191 and E505. A span that a cluster knows it may lack is marked until an operator accepts the loss, however the cluster came by its data.

## The fix

From cluster version 12, a restore into another cluster marks the span from a lateness before the backup until a retry horizon after the first live write. `loss_accepted_until` ends the mark, and `restore --no-gap` leaves it out. A backup of such a cluster carries it on.

| Option | Why, or why not |
|---|---|
| Set `restored_loss_at`, as a restore from the bucket does | It marks all history, although nearly all of it is whole, and gives rules a reason to doubt their pages |
| Derive the mark from the wait for the senders, with no new field | We built this first. Upgrading would have marked every earlier restore, and a planned move had no way to say that nothing was lost. Over 30 of the first 100 tests of restores failed for that, which showed how common the planned case is |
| A field in that wait, and a flag | Chosen. Those tests now give the flag, and ask all that they did |

## The test

`TestEveryWayOfReadingIsMarkedForEveryKindOfLossUntilItIsAccepted` and `TestARestoreMarksTheTimeSinceItsBackupAndNoEarlierTime`.

## What it costs

One more step in a restore. Backfill that the old cluster took after the backup, with older timestamps, is outside the span, as it is for a standby.

An outside test of the fix found four holes, G244 to G247. The mark shares its record with the wait for the senders, and that is the cause of three. The two that are open need a record of its own, with the backup's watermarks, which also covers names that have no tenant.
