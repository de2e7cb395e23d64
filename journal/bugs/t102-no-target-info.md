# T102: a resource whose attributes were all promoted had no `target_info`

Area: Queries, the UI and the commands

## How it showed

An outside test of clients gave one request to Prometheus and to Tidemark. A join with `target_info` gave 7 there, and nothing here. With points at 0, 140, 700 and 840 s it had 53 steps in place of 67.

## The cause

`promote` made `target_info` only for attributes that would otherwise be lost. And `addTargetInfo` wrote a point every 150 s, but none at the last time before a gap.

The broken rule: under Prometheus's names, a join with `target_info` finds what it finds there.

## The fix

With [`otlp_exact_labels`](t825-finalizing-paged-for-renamed-series.md), a resource gets the series if it has any attribute beside those of its `job` and `instance`. With or without that, it also gets a point at a request's last time, and before each gap that the lookback would not bridge. That costs such a resource one series, and a request with several times one more point.

## The tests

`TestTranslatedSeriesAreThoseOfPrometheussReceiver` gives 500 random requests to Prometheus's own converter, and compares whole series with their points. `TestTargetInfoIsCurrentForAsLongAsItsResourcesPoints` has the gaps.
