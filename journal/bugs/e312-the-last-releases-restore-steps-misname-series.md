# E312: the restore steps of 0.4.0 now exit with 3, and misname Datadog's series

Area: Storage, backups and imports

Harm: Wrong answers

Cause: Tools and the UI

**This bug is open.**

## Known issue

Datadog's samples that reach a tenant before its restore keep the names of the new cluster's defaults, so a selector for the restored name misses them. The restore says so, and exits with 3. `tidemark init --from` avoids it.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** plain use: a script that follows `docs/backup.md` of 9bd76629
- **Promise:** a script that follows the last release's manual works, unless `CHANGELOG.md` gives the step. Its lists for upgrading name no step for restores.
- **Shown:** 3 of 3 runs. Control (the same steps on 0.4.0): 0 of 1.

That manual says: start a cluster, set each tenant's `ha_replica_label`, `influx_bucket_label` and `otlp_*` as in the source, let the senders in, and restore. The script does so for a backup of 0.4.0.

- The restore exits with 3 for every such tenant, even one with only Prometheus. It warns that a pair may count twice, which is not so.
- Until the restore, a Datadog count is stored as `web.hits_2xx{env="prod"}`, and afterwards as `web.hits-2xx{Env="Prod"}` again. `increase` of the real name gives 2 of 5, as complete, for good.

E531 is for senders that come before the settings. Here the operator has set all that the source had.

## The cause

Sure. Step 2 creates the tenant with the new defaults of `datadog_normalize_names` and `otlp_scope_version_label`, which the source does not have (`defaults` in `internal/cluster/catalog/names.go`). `restoreSettings` then changes both, and `noteNaming` in `internal/backup/misnamed.go` reports it for any tenant that has a series.

## The same mistake elsewhere

Any script that sets up a tenant again by its settings, as for a move by export and import.

## What has been done

The changelog has the step. The restore no longer names the settings of Datadog or of OTLP's scopes for a tenant whose series show no sign of those, so one with only Prometheus gets 0 (`TestARestoreSaysNothingOfTheNamesOfAProtocolThatATenantDoesNotUse`). Nothing records a series' protocol, so the sign of Datadog is a `host` label, or the lack of `instance`.

The misnamed samples remain (`TestDatadogsCountsFromBeforeARestoreAreFoundUnderTheirRestoredName`). As they arrive, the cluster cannot know that a restore will follow. Afterwards a restore could normalize each restored series, and move the samples of that name to it, where just one series has it. That has not been tried.
