# E319: a restore that takes a few minutes pages falsely on recorded series

Area: Storage, backups and imports

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page
- **Takes:** plain use of a restore, whose rules are loaded minutes after the senders are back
- **Promise:** "A restored tenant's rules wait for its senders, so healthy hosts do not page" (D21). An alert "is held while its range reaches into the gap since the backup" (`docs/backup.md`).
- **Shown:** 3 of 3 runs. Control (the rules are loaded at once): 0 of 1.

The manual lets senders in at `init --from`, and loads the rules after the samples, which can take hours. The script stands in for that with a pause of three minutes.

Traffic is steady, and no raw sample is missing. About 35 s after the restore, `rate(job:requests_total[1m]) < 1.5` pages with a true rate of 2. The same alert on the raw series stays quiet.

In another run, so did `sum_over_time`, `count_over_time` and `unless ... offset` of recorded series. With no pause, all four were held.

## The cause

`restoredGap` ends one retry horizon after the first live write. But recorded series lack all points until their groups are restored, since rules start from the present. So the hold ended too soon.

## The fix

The time from the backup to a restored group's first evaluation is a gap in the metrics that it records (`unrecordedSinceBackup` in `internal/ruler/restored.go`). It follows from the group's date in the catalog, so no format changes. Only the alerts that read those metrics are held, and not if the gap is under 5% of their range. Editing the group ends that hold.

A group that a recovery has lost, and that a restore brings back into its own running tenant, is still held only as after any recovery.

## The test

`TestAnAlertIsHeldForTheRecordsThatALongRestoreLacks` in `internal/ruler`.
