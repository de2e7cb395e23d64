# W550: a gap of seconds held a true page for its whole range

Area: Rules and the pager

**Fixed.** After an SDK had dropped ten seconds of points, a true `sum_over_time(orders[6h]) < 200` came only as `TidemarkOutageGap` for six hours. If its tenant was refused every ten minutes, the page never came.
A pager's route by `alertname` did not take the report.

## The fix

[The hold has bounds](../pages-that-read-a-hole.md#the-second-reading), and a tenant's pager routes a report like the alert that it stands for.

## The tests

`TestAShortGapHoldsALongRangeOnlyBriefly`, `TestNoPageIsHeldForMuchOverTwoHours`, and the scenario `report-routes` of `internal/pager/plan`.
