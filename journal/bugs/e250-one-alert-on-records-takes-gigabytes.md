# E250: one alert on a recorded metric takes its node far past `--memory`, and never pages

Area: Late data

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost page, and memory past the limit
- **Takes:** plain use
- **Promise:** "No tenant can take a node over its `--memory`" (L6, test/promises/PROMISES.md). "A real page is never missed" (docs/guarantees.md).
- **Shown:** 4 of 4 runs. The control, whose alert reads the raw metric, paged in 6 s at 146 MiB.

A rule records one series for each of 15,000 pods. An alert reads `avg_over_time` of 120 windows of it, an hour at the default interval. Then one pod breaches.

A node of 512 MiB goes from 145 to 750 MiB. The group's next query is refused: "other work has filled a node's memory". It starts again, without end. After five minutes only `TidemarkAlertsDelayed` had come. With 20,000 pods, a node of 1 GiB took 1,703 MiB, and paged 45 s late.

## The cause

Sure: 98% of a heap profile was under `confirmer.valuesIn` in `internal/rules/short_records.go`. Before an alert on records changes, `audit` reads the whole recorded metric, and evaluates its recorder, over the alert's whole range. It keeps both as one map for each window, with a copy of every series' labels. That is about 300 bytes for each series and window, twice, in no budget. It is not narrowed to the series whose alert changes, and recurs for each rule and window with a change.

## The same mistake elsewhere

`byWindow`'s copy of a result is in no budget either. Narrow the audit by `confirmer.narrow`, compare series by series, and charge whatever the ruler derives from a result to the rule's lease. See also E251.

## The fix

Without a late write there is no audit. With one, it covers only the windows that the write has reached, and holds about 20,000 records at a time.

## The test

`TestAnAlertOnRecordsPagesWithoutTheirInputsAndEvaluatesNoRecorderAgain` fails if there is an audit.
