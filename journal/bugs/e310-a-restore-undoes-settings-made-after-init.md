# E310: a restore undoes the settings that were made after `init --from`, and a live site pages

Area: Storage, backups and imports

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

A restore tells an edit from an old value by the baseline that an earlier one has left. That was saved last, and never by `init --from`. A setting has no date, so without a baseline it never counted as an edit.

## The fix

The settings' part of the baseline is saved as soon as they are loaded, for each tenant and for the defaults. Its version stays as it was, so that rule groups and dashboards which have yet to come are not taken for deleted. This also covers a restore that is interrupted. No format changes.

## The test

`TestARestoreKeepsTheSettingsThatWereMadeAfterItsFirstStep` in `test/cluster`.
