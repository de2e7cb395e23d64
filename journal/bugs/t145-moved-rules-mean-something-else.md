# T145: rules that are moved unchanged from Prometheus stop firing, or fire falsely, with no warning

Area: Rules and the pager

Harm: Lost pages

**This bug is open.**

## Known issue

Rules that are moved unchanged from Prometheus stop firing, or fire falsely, with no warning. It takes an operator's ordinary step. No test shows it yet.

## How it showed

An outside test of 1a1dfa2e found it. Shown: 3 of 3 runs on real processes; the control without the trigger passed 3 of 3.

A real Prometheus has `evaluation_interval: 15s` and `external_labels: {cluster: eu-1}`. It writes to Tidemark, whose tenant has the same `external_labels`. Both run one rule file.

| Rule | Prometheus | Tidemark |
|---|---|---|
| `deriv(vector(time())[1m:]) > 0` | fires | **does not** |
| `go_goroutines > count by (instance, job) (up)` | fires | **does not** |
| `up unless count by (instance, job) (go_goroutines)` | does not | **fires** |

None selects on `cluster`, and `rules apply` gives no warning. With real node exporters, `node_load1 / count by (instance, job) (node_cpu_seconds_total{mode="idle"})` was likewise empty in Tidemark. With an interval of 30 s, `count_over_time(x[5m:])` was 5 and not 10.

## The cause, as the tester gave it

1. A subquery without a step takes Prometheus's `evaluation_interval`. Tidemark has the constant `SubqueryStep`, one minute, in internal/query/plan/subplans.go. No setting changes it, and no document names it. So `rate` or `deriv` over `[1m:]` never has two points.
2. Inside Prometheus, series do not have the external labels. In Tidemark they do, and `by` takes them off one side only, so the sides no longer match.

I am sure of both. The second is true of other remote stores too, but the documents promise the opposite.

## The same mistake elsewhere, and a fix that would end its whole kind

A group without an `interval` also takes Prometheus's `evaluation_interval`, and 30 s in Tidemark. That changes `sum_over_time` and `count_over_time` of what it records.

Give tenants an `evaluation_interval` for both uses, and make it a step of the move. Have `rules apply` name each rule that has a subquery without a step, or an operator of which only one side keeps the tenant's `external_labels`. List both under "What is different".

## What has been tried

No fix has been tried yet.
