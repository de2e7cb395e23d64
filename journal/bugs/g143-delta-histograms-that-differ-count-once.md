# G143: two delta histograms that differ count once, wherever one of their numbers is equal

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost data, wrong answer
- **Takes:** plain use of OTLP deltas where two streams share a series and their times: a Collector drops an attribute and its batch is split, or StatsD's receiver without `ignore_host`
- **Promise:** "Two deltas that differ in value, start time or nanoseconds: both count" (docs/sending.md; S9). Y9 covers only deltas that are "the bytes of a retry". These are not.
- **Shown:** 3 of 3 runs. Control (both in one request): 0 of 1.

Two points of a classic delta histogram have the same times, and come in two requests: ten observations of 0.1 s, and ten of 7 s. Both get 200. `_sum` is 71, but `_count` and the `+Inf` bucket are 10 for 20. The slow requests are gone from the buckets, so the p99 is 0.99 s where it should be 5, and the mean is doubled.

Any equal cumulative bucket is enough, which is usual for small counts. The sender and answers on `_count` and `_bucket` do get Y9's warning (by the manual, not if a request has failed lately). `_sum` has none.

## The cause

Sure. `otlpDecoder.histogramPoint` in `internal/intake/decode/otlp_points.go` gives each bucket, the count and the sum a tally of its own, with only the point's times as `tally.Origin`. So a retry is judged number by number, and not point by point. The same holds for `Origin.Copy`.

Fix: put a hash of the whole data point into the origin of each of its series. Mind retries across the upgrade.

## The fix

Each number of a classic delta histogram now counts its copies from a hash of the whole point, from cluster version 12. That takes two more bytes for each number that is not 0. It [first doubled](g342-a-retry-across-finalizing-doubled-a-delta-histogram.md) what was stored at both versions.

## The test

`TestNoBucketOfADeltaPassesForARetryOfAnothers` in `internal/intake/decode`.
