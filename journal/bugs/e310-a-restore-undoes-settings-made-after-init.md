# E310: a restore undoes the settings that were made after `init --from`, and a live site pages

Area: Storage, backups and imports

Harm: False pages

Cause: Tools

**This bug is open.**

## Known issue

A restore undoes the settings that were made after `init --from`, and a live site pages. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page
- **Takes:** plain use of a restore
- **Promise:** "A restore keeps later edits" (D23). "So bring all of a tenant's sites back together, or raise its `retry_horizon_seconds` first" (`docs/backup.md`, "The wait for the senders").
- **Shown:** 3 of 3 runs. Control: 0 of 1.

The operator follows the manual: `init --from`, then `tenant set shop retry_horizon_seconds=600` for a site that will be late, then `restore`. The tenant exists only from the first step, and the wait runs from the first live write, so that is the moment for it.

The restore prints `put back: the setting retry_horizon_seconds`, sets 90 again and exits with 0. The second site returns after about two minutes with all its samples. It has paged as dead by then.

`journal/leads-of-0.4.md` has the same for `max_series`, as a lead.

## The cause

Sure, from the code. `restore.run` in `internal/backup/restore.go` returns before `saveBaseline` if `SettingsOnly` is set. So the second command finds a tenant without a baseline. In `lineage.isEdited` (`edits.go`) a setting has no date, so it never counts as an edit, and `replacedBy` nulls it.

## The same mistake elsewhere

By reading, it takes every setting that is changed between the two steps, but for retention and partitions: a raised `max_series`, or `alertmanager_urls` for the new site, whose pages then go to the lost one. It also takes those changed between an interrupted restore and its next run, since the baseline is saved last.

Fix: save the settings' part of the baseline in the same change that loads them.
