# T641: restored or imported history takes the room of live series

Area: Tenants, strangers and overload

## How it showed

An outside test of the operator's tools found it. Shown: 2 of 2 runs with `restore`, 1 of 1 with `--import`. Each control, with the same points in two series, passed 1 of 1.

A tenant has two pods at a time, 200 in eight days, and a cap of 100. Its senders are pointed at a new cluster, and the backup is restored, with exit 0. Ten seconds later a new pod starts, and breaches a rule.

Expected: it pages. The metric has one live series.

Got: 400 for each of its points through the minute that the script watches, and no page but `TidemarkSeriesRejected`. By the documents that lasts until the dead pods fall idle, about half an hour.

The fine print warns only of `max_series`, which gives 503, and advises raising it. The script raises the cap to 10,000 first, and **the restore puts it back to 100**.

`import` shuts out the pod too. It also loses half of the history (exit 3), although its fine print says that it waits for limits.

## The cause

`serveCensus` in internal/intake/containment/census.go counts a series as active by when it was written, however old its points. `replacedBy` in internal/backup/settings.go undoes the raise.

## The fix so far

*A cap bounds the series that run at one time.* A series counts against `max_series_per_metric` only if a live sender has written it, or it has a point of the last 20 minutes. Backfill whose points are all older is not held to the cap.

## What is left

`max_series` and a node's memory still count history, because it really is in memory for half an hour. To let it leave sooner, a series' record must say that only backfill wrote it. Today it looks like the output of a rule with a long `query_offset`, which would then be made anew in every window.

## The tests

`TestRestoredHistoryLeavesRoomForAMetricsLiveSeries` in `test/cluster` restores and imports. `TestRestoredHistoryLeavesRoomForATenantsLiveSeries` is marked as expected to fail.

## The fix

[History is not active.](../history-is-not-active.md) A series' record now says that only backfill has written it, which the output of a rule never does. `TestRestoredHistoryLeavesRoomForATenantsLiveSeries` has lost its mark.
