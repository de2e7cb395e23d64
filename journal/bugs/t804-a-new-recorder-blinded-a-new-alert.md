# T804: one new recorder of a shared metric blinded a new alert to all the running ones

Area: Rules and the pager

An outside test of [T311's fix](t311-a-new-group-skipped-all-its-rules.md) found it, on real processes. That fix caused it, and no release had it.

## How it showed

`slo:errors{slo="a"}` was in breach. A group was added that records `slo="b"` every five minutes, and then the alert `slo:errors > 0`. It did not fire for `a` until `b` had had a window.

## The cause

A new rule awaited every new recorder that it may read, which is right for `sum` and `absent`.

## The fix

A rule whose every output depends on one series cannot be wrong about a series that has not begun, so it is evaluated. That holds for recorders too, whose readers [still wait](t803-an-edited-recorder-stopped-recording.md) for the missing part. A new aggregate such as `max(slo:errors) > 0` still begins only with its last new input.

## The test

`TestNewRulesOnSingleSeriesDoNotWaitForAnotherRecorderOfTheMetric` fails without the fix, and has both sides.
