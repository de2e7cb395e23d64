# G149: once retention is raised, `replay --record` records from expired samples, and exits with 0

Area: Storage, backups and imports

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** plain use: the SLO steps of docs/teams.md, which begin by raising `retention_days`, in a tenant that is older than its former retention
- **Promise:** "It leaves out each evaluation that may read expired samples. It names them, and exits with 3" (docs/teams.md; T5). Answers warn `expired:`, also through recorded series (Q12).
- **Shown:** 3 of 3 runs. Control (nothing has expired): 0 of 1. To save days, the script sets `--block-duration 1m`, and lowers the retention so that blocks expire.

A tenant has kept one day, and now keeps 30. `sum(increase(errors_total[4d]))` is backfilled. The command prints one `expired:` warning, writes 726 samples and exits with 0. They are 1,378 for 5,760. The expression itself warns `expired:`, but the record is complete and has no warning, for good. By reading, importing the history and replaying again does not mend it, since a replay only fills gaps.

## The cause

It was meant: the replay let the warning of a former retention pass, "since one is often raised in order to import the history". Nothing checked that any had been imported, and the manual has no such exception.

## The fix

Those evaluations are left out and named, and the command exits with 3. The cluster cannot tell whether an import has brought everything back, so the operator says so with `--imported`.

## The test

`TestAReplayRecordsNothingFromATimeThatAFormerRetentionHasDeleted` in `test/cluster`.
