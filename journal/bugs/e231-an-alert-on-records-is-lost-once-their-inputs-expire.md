# E231: an alert on recorded series never fires once their raw inputs have expired

Area: Late data

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost page, with no sign. Release 9bd76629 pages
- **Takes:** plain use: `retention_rules` keep a raw metric for less time than an alert looks back in its records. Nothing fails or is late
- **Promise:** "Every true page comes, within the limits of rules and while its samples are retained." (docs/watermark.md). These alerts read only records, which are retained
- **Shown:** 3 of 3 runs, and 2 of 2 with `--delete`. The control, without the retention rule: 0 of 1

A group records `job:requests:rate`. A retention rule deletes the raw counter's old samples. Traffic has fallen to a tenth.

    job:requests:rate < 0.5 * (job:requests:rate offset 375s)
    job:requests:rate < 0.5 * max_over_time(job:requests:rate[6h])
    job:requests:rate < 0.7 * avg_over_time(job:requests:rate[1h])

As queries, all three are in breach. As alerts they stay `inactive`, with no error or warning. Deleting the raw samples by hand does the same.

The script scales the times down. By reading, the second rule fails like this with `hours: 1`.

## The cause

Sure. Before the alert starts, `audit` (`internal/rules/short_records.go`) evaluates the recorder again. Without its input that gives nothing, so the true records count as `surplus`.
`seriesOf` (`recompute.go`) takes them out, and `withoutShortRecords` undoes the alert, in every window.

`mayReplace` guards against records that outlast their samples only for offsets of over an hour. It ignores shorter offsets and all ranges, including 3,000 windows of `max_over_time` and `min_over_time`.

## The same mistake elsewhere

By reading: a firing alert's resolution can be undone in the same way.

A record can be short only if samples have been added since. So never audit a window whose inputs a deletion or a retention rule has reached.

## The fix

Records are audited only in the windows that a late write has reached, and only while no sample of those can have expired or been deleted. [The audit stayed](../late-samples.md#the-audit-stayed) for that case.

## The test

`TestAnAlertOnRecordsPagesWithoutTheirInputsAndEvaluatesNoRecorderAgain`.
