# T624: an SDK's gap resolves a firing alert whose range is longer than twice the gap

Area: Late data

Harm: False pages

Cause: Gaps and waits in rules

**This bug is open** in part.

## Known issue

An SDK's gap in a range of over twice its length can restart a pending alert's `for`, and can resolve a firing alert that reads it through a subquery, which then pages again. The same goes for a recorded series that is read with a range or an offset, and for functions other than `rate`, `increase`, `sum_over_time` and `count_over_time`.

## How it showed

An outside test of clients and connectors found it. Shown: 3 of 3 runs on real processes; the control, with one node down, passed 1 of 1.

Real SDKs count a steady 10 a second, and `sum(rate(orders[3m])) > 8.5` fires. Two nodes of three are down from second 0 to 50.

With deltas the alert ends at second 113, and pages anew for second 203. With a running total, which has lost no count, it ends at 183 and begins again at 208, while the gap leaves the range. No notice comes.

## The cause

An alert was kept only for the gap's own length after it, since a gap "has no effect for long on a range that is much longer". But lost deltas lower a rate for the whole range, and a total's rate dips as the gap leaves the range.

The broken rule: a gap that Tidemark's own outage left resolves nothing.

## The fix

After that time, `rules/shortfall.go` evaluates the rule with its gaps *filled*: each function that adds up its range is scaled by the gap's share of it. An alert that has paged is kept while that puts it in breach, within the bounds of any hold. A selector's series all get the median of their gaps, weighed by length. A running total gets that of the gaps in which its range begins. With the plain median of all gaps, a real SDK's total still resolved its alert, in one run. `TestAGapEndsNoAlertThoughAShortOneFollows` shows the likely cause.

The first fix, in commit 2a738913, scaled a side of the nearest inequality, and kept pending alerts too. That paged falsely ([T1120](t1120-a-kept-alert-joined-two-blips.md)) and missed differences ([T1121](t1121-an-sdks-gap-resolved-a-difference.md)). A subquery would need another share at each step, which has not been tried.

We rejected keeping every alert until its range has passed the gap. An incident that really ends after an outage would then resolve up to twenty gaps late, and a pending alert would carry its `for` across a real recovery.

It costs one more query in each window that keeps an alert. A true resolution comes later if the gap was quieter than the rest of the range, or if the value is under its threshold by less than one export's share. An alert is not kept if the gap was much busier than the rest of its range, which nothing shows.

## The test

`TestAGapEndsNoAlertWhoseRangeIsMuchLonger` compares with the same story without the outage, also when the cause really ends while the range has the gap. `TestAGapInALongRangeSetsNoAlertBack` is marked as expected to fail.
