# T623: an SDK's gap resolves every `histogram_quantile` alert, and pages for a low `histogram_count`

Area: Late data

## How it showed

An outside test of clients and connectors found it. Shown: 3 of 3 runs on real processes; the control, with one node down, passed 1 of 1.

Python's SDK exports ten slow requests a second over gRPC. Two nodes of three are down for 50 s, so it drops some exports.

| Rule | Should | Does |
|---|---|---|
| `histogram_quantile(0.99, sum by (le) (rate(latency_bucket[30s]))) > 500`, the native form, and `histogram_fraction` | go on firing | **resolves, and pages again** |
| The same with `for: 3m` | page at 172 s | **starts its `for` anew; no page by 220 s** |
| `histogram_count(sum(rate(duration[30s]))) < 6` | be held | **pages** |
| `sum(irate(orders[2m])) < 4`, of deltas | be held | **pages** |
| `histogram_avg(...) > 500`; `sum(rate(latency_count[30s])) < 6` | go on; be held | as it should |

`absent(histogram_quantile(...))` paged too, in one run.

## The cause

The walk in `rules/lack.go` followed only the first argument of a call, which for `histogram_quantile` is the number 0.99. So the rule depended on no selector at all. And a function that the walk did not list, such as `histogram_count` or `irate`, was taken never to fall for lack of points.

The broken rule: a gap that Tidemark's own outage left neither pages nor resolves, whatever function reads it.

## The fix

The walk follows a call's *subject*, which is its first argument that has series. `effect.ofSubject` states an effect for every function, and a test fails when the parser gains one. The holds after `recover` use the same walk, and gain the same.

It costs what any hold does: a true alert on one of those functions reaches its team as the report until its range has passed the gap.

## The tests

`TestEveryFunctionPassesOnTheLackOfItsSubject` takes its list from the parser. `TestAGapNeitherStartsNorEndsAnAlertOnAnyKindOfFunction` plays an outage. `TestWhateverTheStoredValuesProvePagesDespiteAGap` still checks the other side.
