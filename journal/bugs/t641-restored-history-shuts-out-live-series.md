# T641: restored or imported history fills `max_series_per_metric`, so a live new pod gets 400 and never pages

Area: Tenants, strangers and overload

Harm: Lost pages

**This bug is open.**

## Known issue

Restored or imported history fills `max_series_per_metric`, so a live new pod gets 400 and never pages. It takes an operator's ordinary step.

## How it showed

An outside test of the operator's tools found it. Shown: 2 of 2 runs with `restore`, 1 of 1 with `--import`. Each control, with the same points in two series, passed 1 of 1.

A tenant has two pods at a time, 200 in eight days, and a cap of 100. Its senders are pointed at a new cluster, and the backup is restored, with exit 0. Ten seconds later a new pod starts, and breaches a rule.

Expected: it pages. The metric has one live series.

Got: 400 for each of its points through the minute that the script watches, and no page but `TidemarkSeriesRejected`. By the documents that lasts until the dead pods fall idle, about half an hour.

The fine print warns only of `max_series`, which gives 503, and advises raising it. The script raises the cap to 10,000 first, and **the restore puts it back to 100**.

`import` shuts out the pod too. It also loses half of the history (exit 3), although its fine print says that it waits for limits.

## The cause, as the tester gave it

I am sure. `serveCensus` in internal/intake/containment/census.go counts a series as active by when it was written, however old its points. `replacedBy` in internal/backup/settings.go undoes the raise.

## The same mistake elsewhere, and a fix that would end its whole kind

By reading, `max_series` with `tenant reject` loses live series in the same way, and without it a sender is stuck. Do not count a series that only backfill has written against live ones. Give backfill 503, not 400, at the cap.

## What has been tried

No fix has been tried yet.

## The test

`TestRestoredHistoryLeavesRoomForAMetricsLiveSeries` in `test/cluster` shows it.
