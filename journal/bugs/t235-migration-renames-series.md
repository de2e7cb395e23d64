# T235: the migration from b60e70b renamed every OTLP and InfluxDB series, and paged

Area: Storage, backups and imports

## How it showed

An outside test of 1a1dfa2e found it. Shown: 2 of 2 runs with b60e70b's program; the control, with both labels off for `_default`, passed 1 of 1.

Back up with b60e70b's program, and restore with it into a new cluster, as `docs/upgrading.md` says. The script lets the senders in only afterwards, to keep T231 out.

Expected: they go on with their four series.

Got: the live series gain `otel_scope_name` or `influx_bucket`, and part from their history. Each tenant shows eight series, and `sum(queue_length) > 60` pages where the true sum is 40.

## The cause

Only the new program's `restoreSettings` (`internal/backup/settings.go`) turns those labels off, and this migration must use the old program.

## The first fix

The manual got a step that turned the three newer kinds of label off for `_default`. It could be skipped, and it renamed the series of tenants that were in the new cluster already.

## The fix

*A moved tenant's series keep their names.* Both steps that bring a tenant now turn those labels off for it, unless it has set them itself.

- `token import` reads only b60e70b's folders, and does so before it lets a tenant's senders in.
- The old program's restore can no longer change, and begins each tenant with the same request: Go's own `User-Agent`, no `Content-Type`, and all six write limits set to 0. The node knows it by that (`adminapi/migration.go`). Today's commands send a `Content-Type`, so they are never taken for it.

## What it cost

The import creates the tenants, so they get the new cluster's default `partitions`, as they do when their senders come before the restore. By reading, every other old default still reaches them.

An older `tidemark tenant set` that lifts those same six limits in one command is taken for that restore. Senders without a tenant's token that come before the restore have the newer labels until then, which is [T231](t231-senders-before-a-restore.md).

## The tests

`TestAMigrationFromB60e70bKeepsSeriesNamesWithDefaultSettings` has a sender before the restore, one after it, and a tenant that was not moved. `TestTheDataOfB60e70bIsMigrated` has the labels off for `_default`, and then no tenant gets a setting.
