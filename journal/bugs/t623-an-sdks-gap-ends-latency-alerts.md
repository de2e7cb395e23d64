# T623: an SDK's gap resolves every `histogram_quantile` alert, and pages for a low `histogram_count`

Area: Late data

Harm: False pages

**This bug is open.**

## Known issue

An SDK's gap resolves every `histogram_quantile` alert, and pages for a low `histogram_count`. It takes an ordinary fault: an outage longer than the rule's range. No test shows it yet.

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

## The cause, as the tester gave it

internal/ruler/rules/lack.go. `walk` follows only `n.Args[0]` of a call, which for `histogram_quantile` is the number 0.99. So the rule has no dependence at all. And `ofArgument` drops `low` for a function that it does not list, such as `histogram_count` and `irate`.

## The same mistake elsewhere, and a fix that would end its whole kind

By reading, `quantile_over_time` is skipped too, `histogram_sum` and `idelta` lose `low`, and the holds after `recover` (D28) use the same walk. Walk every argument that is a vector or a range. Have a test fail for any function of `parser.Functions` that has no stated effect.

## What has been tried

No fix has been tried yet.
