# T624: an SDK's gap resolves a firing alert whose range is longer than twice the gap

Area: Late data

## How it showed

An outside test of clients and connectors found it. Shown: 3 of 3 runs on real processes; the control, with one node down, passed 1 of 1.

Real SDKs count a steady 10 a second, and `sum(rate(orders[3m])) > 8.5` fires. Two nodes of three are down from second 0 to 50.

With deltas the alert ends at second 113, and pages anew for second 203. With a running total, which has lost no count, it ends at 183 and begins again at 208, while the gap leaves the range. No notice comes.

## The cause

An alert was kept only for the gap's own length after it, since a gap "has no effect for long on a range that is much longer". But lost deltas lower a rate for the whole range, and a total's rate dips as the gap leaves the range.

The broken rule: a gap that Tidemark's own outage left resolves nothing.

## The fix

After that time, `rules/shortfall.go` asks whether the gap's share of the range could be why the alert misses its threshold. It scales up the greater side of the nearest inequality by that share, and a quarter more. An alert is kept if that makes the inequality true, within the bounds of any hold.

We rejected keeping every alert until its range has passed the gap. An incident that really ends after an outage would then resolve up to twenty gaps late, and a pending alert would carry its `for` across a real recovery.

It costs one more query in each window that keeps an alert, and a true resolution comes later by up to about the gap's length. An alert is not kept if the gap was much busier than the rest of its range, which nothing shows.

## The test

`TestAGapEndsNoAlertWhoseRangeIsMuchLonger` compares with the same story without the outage, also when the cause really ends while the range has the gap.
