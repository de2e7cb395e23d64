# G148: the gap of a restore pages through averages, quantiles and differences with an offset

Area: Late data

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page
- **Takes:** plain use of a restore. By reading, also `recover` and an SDK's gap, which share the hold
- **Promise:** "An alert that could fire for lack of samples starts only after the wait. It then is held while its range reaches into the gap since the backup" (docs/backup.md; D21). A fault may cost time, but never a right answer (B15).
- **Shown:** 2 of 2 runs, and once in a wider probe. Control (no loss): 0 of 2.

A cluster is lost two minutes after its backup, and restored by the manual. All senders are back at once. Two alerts page 50 s after the restore, within the wait for the senders:

- `avg_over_time(probe_success[4m]) < 0.8`, for a dip of 30 s. With all samples it is never under 0.875.
- `jobs_total - jobs_total offset 2m > 150`, which is always 120. The offset lands in the gap, and takes the last sample before it.

`count_over_time(...) < 40` is held, as promised. In the probe, `avg_over_time(...) > N`, `quantile_over_time` and `stddev_over_time(...) == 0` paged too. `absent_over_time`, `increase`, `min_`, `max_` and `sum_over_time`, `changes`, `unless` and a silenced alert did not.

With a nightly backup, an availability alert over a day is judged on the first minutes after the restore alone.

## The cause

Fairly sure. The hold goes by the effects in `internal/rules/lack.go`, where "what it does not know has no such effect". A sparse range is taken to move no average, and an outdated last value to move no result. That is the table behind E500 and E221. But these samples never come, so evaluating again when late samples arrive will not mend this: the hold for lost samples needs the fix too.

## The fix

A selector counts if it has an offset, or is under any function of a range that is not known to move one way (`internal/rules/any_direction.go`). That goes through recording rules, and holds for the gaps of a restore, a recovery and an SDK alike.

It costs this: a true breach of an average that begins while its range has an SDK's gap is reported, and pages only once the gap has left the range, as one of a count does.

## The tests

`TestAnAverageOrAnOffsetThatReadsTheGapOfARestoreDoesNotPage` and `TestAnAverageOrAnOffsetThatReadsTheGapOfAnSDKOrARecoveryDoesNotPage`.
