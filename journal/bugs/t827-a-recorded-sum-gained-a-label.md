# T827: a recorded sum gained a label, so a join on it found nothing

Area: Rules and the pager

## How it showed

An outside test of [T101's fix](t101-recorded-deltas-were-sampled.md) recorded `sum by (shop) (orders)`, of deltas. The alert `shop:orders > order_limit` never fired, though 50 orders were over a limit of 10. No release had the fault.

## The cause

We added `__temporality__="delta"` whatever the rule grouped by, and joins compare that label. We had judged a line in the changelog to be enough.

The broken rule: a recorded series has the labels that its expression gives.

## The fix

No label is added or taken off. A rule that drops the mark records a gauge of the last changes, as in 0.3.0. The cost is that a count needs `sum without (host)` or `sum by (shop, __temporality__)`. Leaving the label out of all joins would have differed from Prometheus, and still renamed running series.

## The tests

`TestARuleThatCountsNoDeltasRecordsWhatItsQueryGives` compares such rules with their queries. `TestAlertsOnRecordedDeltasFireAsThoseOnTheDeltasDo` has the alert, on a real node.
