# T607: a graph of `quantile_over_time` gives zeros another sign than an instant query, or Prometheus

Area: Queries, the UI and the commands

Harm: Wrong answers

**This bug is open.**

## Known issue

A graph of `quantile_over_time` gives zeros another sign than an instant query, or Prometheus. It takes plain use, with a gauge that has both zeros, as a rounded one near zero does.

## How it showed

An outside test of the core under faults found it. Shown: 2 of 2 runs on a real process; the control passed 2 of 2. In a comparison with Prometheus it was the only difference from Prometheus, in 17 of 11,157 queries.

## The cause, as the tester gave it

`WindowEvaluator.quantile` in internal/query/kernel/quantile.go keeps the window sorted as it slides. `slices.BinarySearch` takes the two zeros for equal, so it may delete the wrong one, and inserts in another order than a fresh sort gives.

## The same mistake elsewhere, and a fix that would end its whole kind

Sort afresh at each step if the series has a -0.

## What has been tried

No fix has been tried yet.

## The test

`TestAGraphOfAQuantileGivesZerosTheSignThatAnInstantQueryDoes` in `internal/query` shows it.
