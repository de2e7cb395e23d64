# E380: after a resharding, the counts of a tenant's series are up to twice too high

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it. A tenant of 1,000 series went from one partition to four. `/api/v1/status/tsdb` and its budget then said 1,716 to 1,771, until the old copies were idle.

## The cause

The counts by metric and by label added up all partitions, and a moved series is active in two. Caps and budgets were doubled for 40 minutes to make up for it.

## The fix

They count as the usage does: once by the layout before and once by the layout after, each series in the one partition that the layout gives it. The larger count stands (`tenant.Layout.Homes`). So budgets are no longer doubled, once the upgrade is finalized. A series that turns up in a partition within two minutes of being routed there is not listed as new.

Counting only by the present layout, as the report proposed, would have dropped to a quarter until every series was written again. The larger count can be short while series both end and begin during the move, by the smaller of those numbers. That errs towards letting series in.

It costs a second scan for each count in those 40 minutes. `max_series` is still counted without a scan, and so is still doubled.

## The tests

`TestAReshardingRefusesNoRunningSeriesAndNoEstimateRejectsANewOne` in `internal/intake` checks a budget's count in every round. `TestASeriesThatReshardingHasMovedIsUsedOnce` in `test/cluster` checks the tables.
