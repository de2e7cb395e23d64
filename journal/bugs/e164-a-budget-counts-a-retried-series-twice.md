# E164: a series budget that is not full rejects series that were told to try again

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it. A job had a budget of 1,200 and two hosts of 500 series. The first got 503 for the tenant's rate of new series, and its retry got 400 when the job had 702 series. 298 samples were lost.

## The cause

A series took room in its pools before the rate and the memory were asked, and nothing gave that room back for ten seconds. The estimate that this raised was taken for the truth. `max_series` with `over_series_limit=reject` had the same flaw.

## The fix

Estimates still decide who gets in, but cannot say 400. Once a request's other series are stored, `Limiter.Confirm` has the stored series counted. If they are short of the limit, the answer is 503.

Counting after the storing keeps the usual case as it was: one request that overfills its budget gets 400 at once. Judging by the owner's last count would have given it 503 first, and giving room back on each way to fail would have missed the sender that just goes away.

It costs a request that is rejected one more small call. A pool that is known to be full is counted once a second, as before.

## The tests

`TestRoomThatWasOnlyPromisedRejectsNoSeries`, and `TestAReshardingRefusesNoRunningSeriesAndNoEstimateRejectsANewOne` in `internal/intake`, which compares every 400 with what is stored.
