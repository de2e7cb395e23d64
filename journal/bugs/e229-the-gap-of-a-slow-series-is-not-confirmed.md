# E229: the gap of a series that is scraped every few minutes is not confirmed

Area: Late data

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page
- **Takes:** an ordinary fault: one host's link is down for 85 s. Default settings
- **Promise:** "no alert starts or ends for lack of samples until they have been missing for `confirm_seconds` [...], counted from when the first missing sample was due" (docs/rules.md, Confirmation). U514 was closed for slow series
- **Shown:** 3 of 3 runs. The control, with the cut and a scrape each minute: 0 of 1

A job is scraped exactly every five minutes. One sample comes 75 s late. Prometheus, with all samples, finds no breach. These page after the usual 16 s:

    time() - ts_of_last_over_time(backup_checks_total[1h]) > 325
    count_over_time(backup_checks_total[620s]) < 2
    sum(increase(backup_checks_total[1200s])) < 3.7

In one run each, they also paged for an interval of three minutes, and `time() - last_over_time(last_run[1h]) > interval + 25` did from 90 s on. `absent_over_time` waited at every interval.

## The cause

Sure from reading. The gap's query reads only `watermark.History`, five minutes before the unconfirmed time. `confirmer.lookupOf` (`internal/rules/confirm.go`) adds the selector's range only if `tolerated > 0`, which is U514's fix for absences. For `sparse` it adds nothing.

So `missedPoints` (`internal/watermark/overdue.go`) sees one sample, and calls the gap old or `Unsure`. `lacking` passes over an `Unsure` gap if `tolerated` is 0. `allSilent` needs four samples in that history.

## The same mistake elsewhere

E226 has the same count of samples for new series.

Read back a number of samples, and not a fixed time: enough for the series' interval, within the selector's range and the lookback.

## The fix

A node reads further back, up to the selector's range, until it has four samples of a series.

## The test

`TestTheGapOfANewOrSlowSeriesIsConfirmedToo`.
