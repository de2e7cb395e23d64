# T825: finalizing renamed OTLP series, and range functions then paged

Area: Queries, the UI and the commands

## How it showed

An outside test of [T341's fix](t341-an-attribute-called-instance.md) ran a steady poller through a rolling upgrade. It had `host.name` on its resource and on its points, and no `service.instance.id`. After `upgrade finalize`, `sum(avg_over_time(connections[5m]))` was 200 for 100, a rate of 1 dipped to 0.62, and two alerts fired. No release had the fault.

## The cause

Version 10 gave the series a label, and ended the old ones with stale markers. Those end a series only for instant selectors, which were all that we had thought of.

The broken rule: an upgrade renames no running series.

## The fix

The labels of T341, T102 and T103 depend on the setting `otlp_exact_labels`, and no longer on the cluster version. The catalog marks the tenants that exist as it reaches version 10, as it did at version 9, and theirs is off until they set it. A restore carries the value over. The second reading of requests, and its markers, are deleted.

| Option | Why not |
|---|---|
| Take the time of finalizing from the catalog | It mends part of T828, and none of the others. |
| Rename at finalizing only where a point hides `instance` under Prometheus's names | A service with one process had a right series there, and would be paged. |
| Rename a series once a second resource is seen to send it | The two may write to different nodes, and a node forgets. A retried delta could get either name, and count twice. |

## What it costs

One setting, and the field `keeps_otlp_labels` in the catalog. An older tenant whose processes share a series goes on so until it asks. A node that sees two resources meet in a series warns the sender, and names the setting. A restore of such a tenant into one that exists and has series exits with 3, for [T231](t231-senders-before-a-restore.md).

## The tests

`TestFinalizingRenamesNoOTLPSeries` takes a real node through finalizing, and its backup to another. `TestFinalizingLeavesEachTenantItsOTLPLabels` has the catalog, and `TestOldLabelsWarnJustWhereTwoResourcesBecomeOneSeries` the warning.
