# G206: an alert runs ahead of the waiting recorder in its own group, and pages falsely

Area: Late data

## How it showed

An outside test of 566b0a45 found it.

- **Kind:** false page
- **Takes:** an ordinary fault: one host's samples come 60 s late. A recorder and an alert on it are in one group, as is usual. Default settings
- **Promise:** B1, B11, R4, R8. "No alert starts, lasts or ends on a young gap".
- **Shown:** 2 of 2 runs, and in 9 of 11 kinds of tenant in two runs of another script. `--control` passes. f5a61808 pages for the sum too, from wrong records, but **not for the record by host: that false page is new with 566b0a45.**

Host c has one sample of 9, and its next ones are late. The recorder rightly waits, and all its records are right in the end. But `recorded > 8` with `for: 30s` pages 30 s after the spike, from the last record.
When the samples come, the page is taken back with `endsAt` = `startsAt` + 1 ms. `ALERTS` only ever shows one pending window, so a check of `ALERTS` or of the records misses it.

| Rules | f5a61808 | Now |
|---|---|---|
| `sum(load)` and the alert in one group | pages | **pages** |
| `max by (host) (load)` and the alert in one group | no page | **pages** |
| Either, with the alert in another group | the sum pages | no page |

## The cause

It is an early transition; the rest is by reading. `awaitConfirmation` (internal/ruler/confirm.go) sets `inputsWritten` from `hasInputs`, which seems to look only at other lanes. A reader that shares its lane with the waiting recorder thus gets the latest window.
`outlookFor` (internal/rules/early.go) makes that `o.Recorded`, so the early pass takes the records for complete up to there. `GapsOf` passes over recorded series, so no gap stops it.
That was true while only alerts waited. `InputsWritten` must not pass the lane's own last window for a rule that reads a recorder of its lane.

## The same mistake elsewhere

One run of these neighbours, each in its recorder's group, did not show it: `absent_over_time`, `count_over_time` and `sum_over_time` of the record, and the end of such an alert. Nor did a chain whose alert is in another group.

## The fix

A rule that reads a recorder of its own lane goes by `InputsWritten` only once that recorder has had its turn in the same pass, and then awaits the recorder's gaps as its own. A first fix only withheld `InputsWritten`, which delayed the sums of other hosts by 90 s.

## The test

`TestAnAlertDoesNotRunAheadOfTheWaitingRecorderInItsGroup`, and the generated oracle, whose alerts may now share a group with their recorders.
