# T1122: an `==` or `!=` anywhere in a query changed its native histograms

Area: Queries, the UI and the commands

## How it showed

An outside test of the fixes to pairs and SDK gaps found it, in 2 of 2 runs on a real node beside Prometheus. It came from the fix of [T924](t924-changes-counted-empty-buckets.md), and no release had it.

| Query, of histograms with empty buckets | Ours | Prometheus's |
|---|---|---|
| `count(last_over_time(p[1m]) != p)`, of a pair whose points are all the same | 1 | Nothing |
| `histogram_quantile(.25, z) and up == up`, with all counts in the zero bucket | -0.0005 | 0.00025 |
| `count(x != y)`, of two series that differ in an empty bucket | Nothing | 1 |

## The cause

Every selector of such a query dropped its empty buckets, but a pair's windows did not. And `histogram_quantile` takes the zero bucket's lower bound from whether any positive bucket is listed.

The broken rule: values are Prometheus's.

## The fix

That part of the fix is undone, so only `changes` drops empty buckets. The tester suggested dropping them from the two operands alone. That would still differ from Prometheus in the last row.

## The test

`TestAnEqualityChangesNoHistogram`.
