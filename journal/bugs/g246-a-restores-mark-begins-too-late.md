# G246: a restore's mark begins after the backup's watermark

Area: Queries, the UI and the commands

## How it showed

An outside test of 83ec5e3e found it, as a hole in the fix of E503. f5a61808 marks no restore of a backup at all.

- **Kind:** wrong answer
- **Takes:** an ordinary fault: a sender has a backlog when the backup is taken
- **Promise:** B10. docs/backup.md: "answers about that gap, until the senders are back, are marked incomplete".
- **Shown:** at 83ec5e3e. The control, in which the backlog arrives before the backup, passes. f5a61808 marks no such gap at all (E503), so this is a hole in that fix.

A host gets 503 for 50 s and keeps its samples. The watermark waits for it. A backup is taken, the backlog is acknowledged as a live write, and the cluster is lost. The restored one has 0 of those 24 samples, and calls the answer complete.

The same goes for any outage or silent site, for hours: just when a last backup is likely to be taken.

## The cause

Sure. `GapSinceBackup` says "from the backup's watermark", but computes `Began - lateness`. Use the tenant's watermark in the backup, as a promotion uses `Copied.Through`. A promoted tenant also warns about backfill for earlier times, and a restored one does not.

## The fix

The restore reads each tenant's watermark from the backup's partitions, and tells the cluster before it loads the rules. The gap begins there. Older backups have it too, but for those of one tenant. Until then [the whole tenant is marked](g343-a-half-restored-tenant-answers-short-as-complete.md).

An answer about an earlier time warns that it lacks later backfill, as after a promotion. Remote read still serves it, so that an export of the restored history works.

## The test

`TestARestoredTenantsGapBeginsAtItsBackupsWatermark`, and the outside test's script.
