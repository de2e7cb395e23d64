# T1121: an SDK's gap resolved a firing alert that has a difference or a guard

Area: Late data

## How it showed

An outside test of the fixes to pairs and SDK gaps found it, in 3 of 3 runs on real processes. 0.3.0 has it too, and the first fix of [T624](t624-an-sdks-gap-resolves-a-long-range.md) missed it.

O is `sum(rate(orders[3m]))`, an SDK's steady 10 a second, and S is a scraped 8. Two nodes of three are down for 40 s. `O > S + 1` was kept. But `O - S > 1`, `(O - S) / S > 0.15` and `(O > 0) / S > 1.1` resolved, and paged again two minutes later.

## The cause

A whole side of the nearest inequality was scaled. A negative `O - S` only got more negative, and a guard that was still true hid the comparison that had failed.

The broken rule: a gap that Tidemark's own outage left resolves nothing.

## The fix

It is that of [T1120](t1120-a-kept-alert-joined-two-blips.md). A recorded series takes the value of its own rule, filled in the same way.

## The test

`TestAGapEndsNoAlertWithADifferenceOrAGuard`, which also has a gap on both sides, and a recorded difference.
