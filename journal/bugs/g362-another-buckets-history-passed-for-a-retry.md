# G362: once buckets were a label, a second bucket's older samples were refused, or blanked the first's history

Area: Tenants, strangers and overload

An outside test of 2787438a found it. f5a61808 has the second part too.

## How it showed

One bucket had written for an hour when `influx_bucket_label` was turned on. Another then sent that hour. With the same timestamps all 60 requests got 400. With others, a graph of the first bucket's series lost all 60 steps.

## The cause

The fix of [G103](g103-a-retry-across-a-change-of-naming-counts-twice.md) knew a retry by its times, and not by its values. And each request ended its former series at its own time, also amid that series' later samples.

## The fix

A request with another value for a stored time is no retry. A former series is not ended before its last sample, nor by a series that has run beside it. For that, a request that is over a minute older than the change reads five minutes around its samples, or an hour if they are of one target. It used to read only their own times.

Our first version also spared the former series when a setting was changed back, since the series that returns is older too. `TestAChangeOfHowSeriesAreNamedDoublesNoSum` showed that. Only its samples since its last stale marker count now.

## The tests

`TestAnotherBucketsHistoryIsNoRetryAndEndsNothing` and `TestAnotherBucketLosesNoValueThatHappensToBeEqual` in `internal/intake`.
