# T341: an attribute called `instance` put all of a service's processes into one series

Area: Queries, the UI and the commands

## How it showed

In an outside test of clients, a tenant had Prometheus's names. Two processes each counted 1 call a second to a cache, with the point attribute `instance="redis-1"`. Every request got 200, and the one series that they shared had a rate of 10,457.

## The cause

With only some attributes promoted, `job` and `instance` are all that tells processes apart. A point's attribute replaced any label of its resource, and so also those.

The broken rule: two senders' series never become one by our own renaming.

## The fix

`otlp_identity.go` settles every name that a point shares with its resource, and drops no value that may be needed.

- Under Prometheus's names the service's `job` and `instance` win, as they do there. Prometheus drops the attribute, which merges the points of one process. We keep it as `exported_instance`. The same goes for a resource's own attribute of that name, which had taken the place of `service.instance.id`.
- With the default settings the point still wins, as the manual has said, since `service.instance.id` is a label too.
- In either case a resource without that ID could differ only in the attribute that the point hides, such as `host.name`. Its value is then kept as `resource_host.name`.

Letting the resource win everywhere would have been one rule. But it would change what `host.name` means in running dashboards, for senders that never had the fault.

## What it costs

Such series have other labels than in 0.3.0. So a tenant that is older than cluster version 10 gets them only with `otlp_exact_labels`. Until it asks, its processes can still share a series, and their senders are warned. We first renamed the series at finalizing, which [paged](t825-finalizing-paged-for-renamed-series.md).

## The tests

`TestTwoProcessesNeverShareASeries` draws resources and points with clashing attributes, under each setting. Its first oracle also told apart two resources that give the same `instance` and no ID. We take that for the sender's word that they are one. `TestAPointsJobAndInstanceMakeWayOnlyUnderPrometheussNames` has the names, and `TestFinalizingLeavesEachTenantItsOTLPLabels` the upgrade.
