# T145: rules that are moved unchanged from Prometheus stop firing, or fire falsely, with no warning

Area: Rules and the pager

## How it showed

An outside test of 1a1dfa2e found it. Shown: 3 of 3 runs on real processes; the control without the trigger passed 3 of 3.

A real Prometheus has `evaluation_interval: 15s` and `external_labels: {cluster: eu-1}`. It writes to Tidemark, whose tenant has the same `external_labels`. Both run one rule file.

| Rule | Prometheus | Tidemark |
|---|---|---|
| `deriv(vector(time())[1m:]) > 0` | fires | **does not** |
| `go_goroutines > count by (instance, job) (up)` | fires | **does not** |
| `up unless count by (instance, job) (go_goroutines)` | does not | **fires** |

None selects on `cluster`, and `rules apply` gives no warning. With real node exporters, `node_load1 / count by (instance, job) (node_cpu_seconds_total{mode="idle"})` was likewise empty in Tidemark. With an interval of 30 s, `count_over_time(x[5m:])` was 5 and not 10.

## The cause

A subquery without a step, and a group without an interval, take Prometheus's `evaluation_interval`, which no rule file shows. And inside Prometheus no series has the external labels. Here they do, and `by` takes them off one side of an operator only.

## The fix

`rules diff` and `rules apply` name each such rule of a changed group, with what to write instead. The manual lists the three cases, and has `external_labels` set before the rules are loaded. Package `ruler/moving` follows each external label through the expressions and the recorded metrics, and looks for an operator that matches by it although only some series have it.

The rules are not rewritten, and their meaning is not changed, because running tenants rely on it: see [T144](t144-recorded-series-doubled-by-the-move.md). A setting `evaluation_interval` would be one more step to forget in silence.

## What it cost

A team that never had a Prometheus is also told of a subquery without a step, whenever that group changes. The exit status stays 0. A rule that asks whether an external label is there, or reads `ALERTS` by it, is not named.

## The tests

`TestEachRuleWhoseResultTheLabelChangesIsNamed` in `ruler/moving` runs 2,023 expressions in Prometheus's engine, with and without the label. `TestAMoveNamesEachRuleThatWillDiffer` in `test/cluster` has the commands.
