# E100: a resharding rejects the running series of a sender whose clock is fast

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it. Ten hosts wrote 20 series each, and one had a clock that was two minutes fast. The tenant had a budget, a cap or a rejected metric, and went from one partition to four. The fast host then got 400 for every series that had moved: 300 to 400 of 400 samples in 20 s.

## The cause

A fence starts the new span after the tenant's newest point, so the span began two minutes ahead, and the fast host crossed into it at once. But the limits took the spans to overlap only from a minute before that time by the node's clock. Until then they did not ask the former partition whether a series was new.

## The fix

A span overlaps from the moment that it exists. `tenant.Span.Overlaps` is the one place that says so, for the limits, the rate of new series and the usage.

## The tests

`TestAFastSendersSeriesMoveBeforeTheNodesClockGetsThere`, and `TestAReshardingRefusesNoRunningSeriesAndNoEstimateRejectsANewOne` in `internal/intake`, a sixth of whose hosts are fast.
