# U700: a second rule's points were dropped, and it was shown as healthy

Area: Rules and the pager

## How it showed

An outside test had two recording rules of one group give the same series with different values, as after a copied rule. Only the first one's values were stored, and both rules were `ok`. Prometheus shows the second as failing.

## The cause

A window looked for duplicates only within one rule's result. The leaders tell no rule of a conflict, because a window that is recorded again after a failover must not fail.

## The fix

A window keeps the points of each metric that several of its rules record. A later rule with another value for one of them gets the error `duplicate sample for timestamp`, and its other series are stored. Equal values are no conflict.

Two groups have windows of their own, so both their points are stored, as in Prometheus. If two groups, or a group and a sender, do meet in one millisecond, the first value stays without a word.

## The test

`TestARuleWhoseSeriesAnEarlierRuleRecordsWithAnotherValueSaysSo` in `internal/ruler`.
