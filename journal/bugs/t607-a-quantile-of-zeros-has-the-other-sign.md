# T607: a graph of `quantile_over_time` gives zeros another sign than an instant query, or Prometheus

Area: Queries, the UI and the commands

## How it showed

An outside test of the core under faults found it. Shown: 2 of 2 runs on a real process; the control passed 2 of 2. In a comparison with Prometheus it was the only difference from Prometheus, in 17 of 11,157 queries.

## The cause

`WindowEvaluator.quantile` keeps the window sorted as it slides. A binary search takes the two zeros for equal, so it could delete the wrong one, and inserted in another order than a fresh sort gives.

The broken rule: a step has the same value in any graph.

## The fix

A series that has a -0 is sorted afresh at each step, as Prometheus does, which is slower for that series alone. Handing it to Prometheus's engine would have moved the whole query there, with that engine's tighter limits.

## The test

`TestAGraphOfAQuantileGivesZerosTheSignThatAnInstantQueryDoes` in `internal/query`.
