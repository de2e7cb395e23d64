# T624: an SDK's gap resolves a firing alert whose range is longer than twice the gap

Area: Late data

**This bug is open.**

## Known issue

An SDK's gap resolves a firing alert whose range is longer than twice the gap. It takes an ordinary fault. No test shows it yet.

## How it showed

An outside test of clients and connectors found it. Shown: 3 of 3 runs on real processes; the control, with one node down, passed 1 of 1.

Real SDKs count a steady 10 a second, and `sum(rate(orders[3m])) > 8.5` fires. Two nodes of three are down from second 0 to 50.

With deltas the alert ends at second 113, and pages anew for second 203. With a running total, which has lost no count, it ends at 183 and begins again at 208, while the gap leaves the range. No notice comes.

## The cause, as the tester gave it

`holeJudge.judge` in internal/ruler/rules/holes.go keeps an alert only for the gap's own length after it, since a gap "has no effect for long on a range that is much longer". But lost deltas lower a rate for the whole range, and a total's rate dips at the very end of it. journal/pages-that-read-a-hole.md names this bound. The manual does not.

## The same mistake elsewhere, and a fix that would end its whole kind

Keep an alert for as long as one is held for the same gap (`alwaysHeld`, `gapLengthsHeld`), or only while the gap's share of the range could explain the shortfall. Otherwise correct the manual.

## What has been tried

No fix has been tried yet.
