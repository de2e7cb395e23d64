# T235: the migration from b60e70b renames every OTLP and InfluxDB series, and pages

Area: Storage, backups and imports

Harm: False pages

**This bug is open.**

## Known issue

The migration from b60e70b renames every OTLP and InfluxDB series, and pages. It takes an operator's ordinary step. No test shows it yet.

## How it showed

An outside test of 1a1dfa2e found it. Shown: 2 of 2 runs with b60e70b's program; the control, with both labels off for `_default`, passed 1 of 1.

Back up with b60e70b's program, and restore with it into a new cluster, as `docs/upgrading.md` says. The script lets the senders in only afterwards, to keep T231 out.

Expected: they go on with their four series.

Got: the live series gain `otel_scope_name` or `influx_bucket`, and part from their history. Each tenant shows eight series, and `sum(queue_length) > 60` pages where the true sum is 40.

## The cause, as the tester gave it

Only the new program's `restoreSettings` (`internal/backup/settings.go`) turns those labels off, and this migration must use the old program. I am sure.

## The same mistake elsewhere, and a fix that would end its whole kind

The `restore` of 8159ec6b also leaves `otlp_scope_labels` on. Add a step that turns both settings off, or have the node do so for a tenant that an older program restores. If the fix is such a step, put it into the script, as `--control` does.

## What has been tried

No fix has been tried yet.
