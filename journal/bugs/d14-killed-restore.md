# D14: a restore that was killed left the limits lifted

Area: Storage, backups and imports

## How it showed

A restore that ended by `SIGKILL`, or lost its machine, left its tenants without write limits until it was run again. No data was lost.

## The cause

The command lifted the limits by changing the tenants' settings, and only the command put them back.

## The fix

The command lifts nothing. Its points, dashboards and rule groups carry the header `X-Tidemark-Verbatim`, which only an administrator may send, and the tenant's limits do not apply to such a request. The limits that protect a node, such as its memory, still do. The catalog checks the limits on rules as it applies a change, so the change says that it is exempt.

A cluster before version 4 may have nodes that do not know this. There the command lifts the limits as it did, and a kill still leaves them lifted.

## The tests

`TestARestoreThatIsKilledLeavesNoLimitLifted` in `test/cluster` is the first case. It failed without the fix, and passes. `TestARestoreLoadsWhatIsBeyondTheTenantsLimitsAndLeavesThemInForce` restores a tenant that is beyond nine of its limits, into a new cluster and into one of version 1. `TestOnlyAnAdministratorWritesVerbatim` now also tries a rule group and a dashboard.

## What it cost

A new field in a change of the catalog, from cluster version 4. The tenant's senders now stay under its limits while the restore runs, and the restored series count as active. So a tenant with much churn may have its new series refused from the start of a restore, where that used to begin at its end.

## What failed first

Nothing.

## How it was attacked

A second reader saw the first case fail without the exemption. They read how a request is authorized: the header needs the admin scope on every route, a tenant's token cannot have that scope, and a connection keeps no header from one request to the next. A node without an admin token lets anyone send it, and also lets anyone change the limits. But a proxy in front of such a node that only blocks `/admin` must now drop the header too, which [security.md](../../docs/security.md) says.
