# E319: a restore that takes a few minutes pages falsely on recorded series

Area: Storage, backups and imports

Harm: False pages

Cause: Tools and the UI

**This bug is open.**

## Known issue

A restore that takes a few minutes pages falsely on recorded series. No test shows it yet.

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

Sure. `restoredGap` in `internal/ruler/restored.go` ends the gap one retry horizon after the first live write. But recorded series lack all points until their groups are restored, since "rules start from the present". `readsRestoredUntil` in `internal/rules/holes.go` therefore stops holding too soon. The longer a restore takes, the longer the ranges that page.

## The same mistake elsewhere

By reading, `restore --from-bucket` dates its mark at the start of the command, so a long one is exposed too. So is a group that a recovery has lost and a later restore brings back.

Fix: when a restore creates a group, note the time since the backup as a gap of its recorded metrics. `rules.Unrecorded` already holds readers for such gaps.
