# T821: a rule with `or vector(0)` recorded two series by turns

Area: Rules and the pager

## How it showed

An outside test of [T101's fix](t101-recorded-deltas-were-sampled.md) recorded `sum(orders) or vector(0)` after 20 minutes without a delta. When orders came they went to a second series, so `sum_over_time(shop:orders[30m]) == 0` went on firing for the first. No release had the fault.

## The cause

We added `__temporality__="delta"` to the result, but only in windows that had deltas.

The broken rule: a recorded series has the labels that its expression gives.

## The fix

No label is added any more, as [T827](t827-a-recorded-sum-gained-a-label.md) tells with the cost. Remembering that a rule has met deltas would still have split the series at its first order.

## The tests

`TestARuleThatCountsNoDeltasRecordsWhatItsQueryGives` compares such rules with their queries.
