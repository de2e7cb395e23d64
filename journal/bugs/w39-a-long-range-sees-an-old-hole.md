# W39: an alert with a range of over an hour pages for an old hole in a recorded series

Area: Rules and the pager

## How it showed

A recording rule needed a lost block for ten minutes. An alert that counted its points over two hours was suspended for an hour, and then paged for the hole. The hole of a rule that was [set aside](w36-a-costly-recorder-pages.md) is treated in the same way.

## The cause

A gap held its readers for an hour at most, and the hole is never filled. An offset of over an hour was therefore not held at all.

## The fix

The bug was first left open, because to suspend a reader for its whole range would blind an alert over 30 days for a month. But a page may be late and must not be false, so the hole must not be judged. What remained was to hold back as little as possible.

The first hour is as it was. After it, a rule whose range or offset still covers the gap shows an error with the gap's start. A recording rule goes on, and passes the gap to its readers.
For an alerting rule, `ruler/rules/bounds.go` derives two expressions: one gives only series that are in the true result, and the other all that could be. An alert starts only by the first, and ends only by the second. [The rules' page](../../docs/rules.md#deferred-evaluations) has what they can tell.
A pending alert that is in doubt begins again. No early pass judges such a window.

Recording rules that read each other would pass a gap round for ever. So where a recorder reads a later rule of its group, or a group that reads its own, the gap is passed on only for an hour plus the longest range in the reader's group.

## The tests

`TestARangeOfHoursDoesNotPageForAHole` in `ruler` is the first case. `TestNoReaderOfAnOldHolePagesForIt` has six other ways to read a hole, with restarts and an early pass, and demands that every rule resumes.
`TestAnOldHoleDelaysOnlyWhatItCouldChange` demands the pages that are certain on time, and the others afterwards. `TestRulesThatReadEachOtherGetOverAHole` has the circles. All of these are in a simulated world, and none runs real processes.
`TestTheTrueResultLiesWithinItsBounds` in `ruler/rules` has Prometheus's engine evaluate 3,000 random expressions on whole series, and their bounds on series with a hole.

## What it cost

Pages are late, by up to the rule's range, and a breach that ends meanwhile never pages. That is open as [W43](w43-a-breach-ends-while-a-range-covers-a-hole.md). An alert that is in doubt also goes on firing for that long.
The same now holds after series were left out at `max_series`, whose readers used to resume within an hour. Two holes within a day count as one that spans both.
Such an alerting rule is parsed in each window, and makes up to two queries outside its group's batch. No format changed.

It did not cover a gap that had been forgotten, which was [W44](w44-a-gap-is-forgotten.md).

## What failed first

The new check also took up gaps that were under an hour old. That stopped the alerts which [W9's fix](w9-one-left-out-series-suspends-whole-rules.md) lets go on, and its test failed.

## How it was attacked

A second reader took out the check of old gaps, and saw its tests fail. They read each case of the bounds, and tried what they doubted in the simulated world of `ruler`. That found five bugs.

- Alerts were blinded that need not be: those of complete series after `max_series` ([W48](w48-left-out-series-blind-others-for-a-whole-range.md)), and those behind a circle of recorders ([W46](w46-a-gap-goes-round-too-long-or-not-at-all.md)). `long and short` did not resolve either, where `short and long` did.
- The hole could still page: [W47](w47-a-hole-is-taken-for-harmless.md), the other half of W46, and [W49](w49-a-gap-between-groups-that-read-each-other.md).

By the code, a short range such as `rate(x[5m])` is held no longer than before, unless it reads a recorder with a long one. Gaps go by the metric's name, so a rule that is set aside also holds the readers of other rules' series of that name, which is part of W43.
The fix keeps no state, so a restart changes nothing, and a leader of the last release just has the old bug. No mixed cluster was run.
The fleets of `make test-sim`, which had not been run, passed, with 20 seeds for the random ones.
