# T101: a recording rule sampled deltas, and kept them marked as deltas

Area: Rules and the pager

## How it showed

An outside test of clients sent Datadog counts every 2 s, and recorded `sum without (host) (orders)` every 6 s. The `increase` of the recorded series was 80 for 240 orders, and nothing warned.

## The cause

A bare name gives a series' last delta. A rule took that once in each interval, and so skipped or repeated deltas as a [subquery](../subqueries-of-deltas.md) would. Its output kept `__temporality__="delta"`, so `increase` added the samples up. Under `sum by (job)` the label was lost, and `increase` took them for a running total.

The broken rule: a recorded sum that is marked as deltas counts each of them once.

## The fix

A recording rule whose result may keep the mark asks the index whether its selectors have deltas. The question goes in the rule's batch, beside its own scans.

| The result | The rule records |
|---|---|
| Keeps the mark, and is linear in the deltas | Their sums over its interval |
| Loses the mark, as under `sum by (job)` | What the query gives: a gauge of the last changes |
| Is not linear, such as a `max` or a ratio | What the query gives |

No rule's labels change, and none fails. An interval without a delta gets [no point](t822-recorded-zeros-kept-an-alert-from-firing.md). A replay asks for the same by the parameter `record_interval`.

| Option | Why not |
|---|---|
| Sum and mark every linear rule, as we first did | It broke rules that had worked: [T820](t820-a-quiet-delta-failed-its-rule.md), [T821](t821-a-default-of-zero-split-a-recorded-series.md) and [T827](t827-a-recorded-sum-gained-a-label.md). |
| Take the mark off every result | It renames series, and `increase` is as wrong as before. |
| Fail every such rule | The commonest rule on Datadog's counts has one right answer. And a rule of `max` that feeds an alert would stop paging. |
| Have the nodes sum deltas in place of sampling them | It needs a new message, and would turn a ratio into 0 over 0 between two deltas. |
| Ask in a round of its own, as subqueries do | Most recording rules sample some gauge, and all of them would have left their batches. |

Our first rewrite was `x * 0` for the empty intervals. After `offset (2 * 30s)` the parser took the `* 0` for a part of the offset, which the test found.

## What it costs

A batch of 20 small rules of gauges took 1.37 to 1.53 ms against 1.17 to 1.42, in three runs of `BenchmarkRecordedGauges`. A rule that meets deltas takes two more rounds of calls, and is in no batch. Where its group is slower than the sender, its values grow by that ratio, and a threshold on them must too. The `increase` of a rule that loses the mark, or is not linear, is no count, as in 0.3.0: see [T731](t731-a-recorded-filter-of-deltas-is-miscounted.md). A window that a rule does not evaluate leaves out that interval's deltas.

## The tests

`TestARecordedDeltaCountsOnceAtAnyInterval` compares the increase of 21 recorded expressions with that of their input, at three intervals. `TestARuleThatCountsNoDeltasRecordsWhatItsQueryGives` has the others, and `TestARuleAndItsReplayRecordEachDeltaOnce` runs a real node.
