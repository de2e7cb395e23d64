# T235: the migration from b60e70b renamed every OTLP and InfluxDB series, and paged

Area: Storage, backups and imports

Harm: False pages

**This bug is open** in part.

## Known issue

A migration from b60e70b that skips the command in the manual's step 4 renames every OTLP and InfluxDB series, and can page. The defaults of a new cluster add labels that b60e70b did not, and nothing refuses or warns of a restore into such a cluster. The steps below, which lack that command, still show it.

## How it showed

An outside test of 1a1dfa2e found it. Shown: 2 of 2 runs with b60e70b's program; the control, with both labels off for `_default`, passed 1 of 1.

Back up with b60e70b's program, and restore with it into a new cluster, as `docs/upgrading.md` says. The script lets the senders in only afterwards, to keep T231 out.

Expected: they go on with their four series.

Got: the live series gain `otel_scope_name` or `influx_bucket`, and part from their history. Each tenant shows eight series, and `sum(queue_length) > 60` pages where the true sum is 40.

## The cause

Only the new program's `restoreSettings` (`internal/backup/settings.go`) turns those labels off, and this migration must use the old program.

## The fix so far

*A moved tenant's series keep their names.* The migration in docs/upgrading.md lacked a step, and now turns the three newer kinds of label off for `_default` before any sender comes. Whoever takes that step late gets no doubled sum either, by the fix of [T231](t231-senders-before-a-restore.md).

The node does not do it unasked. The old program's restore sets tenants and sends backfill just as an operator and an import do, with no header of its own. So to guess would rename the series of a cluster that was never migrated.

## The test

`TestTheDataOfB60e70bIsMigrated` takes the manual's steps, and requires that an InfluxDB sender gains no label. `TestAMigrationFromB60e70bKeepsSeriesNamesWithDefaultSettings` leaves out the command, and is marked as expected to fail.
