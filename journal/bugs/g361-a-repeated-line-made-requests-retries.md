# G361: after a change of naming, one repeated old line made a sender's gauges count twice

Area: Tenants, strangers and overload

An outside test of 2787438a found it. No release had it.

## How it showed

A sender put a line with a fixed time into every other request. After `influx_bucket_label=true`, the sum of its gauge of 1 read 1, 2, 1, 2.

## The cause

The fix of [G103](g103-a-retry-across-a-change-of-naming-counts-twice.md) took a whole request for a retry if any of its series had a stored sample at its time. Its new samples then went under the former names too.

## The fix

A request with a sample that is dated after the change, and is not stored under its former name, is no retry. It gets the present names, and leaves out the floats that the former series already have, with the same time and value.

A delta or a histogram is compared only by its time, so it cannot be left out. A request that repeats one still goes by the former names, for ten minutes at most.

## The test

`TestARepeatedLineDoesNotMakeItsRequestARetry` in `internal/intake`.
