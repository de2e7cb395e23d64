# T101: a recording rule sampled deltas, and kept them marked as deltas

Area: Rules and the pager

## How it showed

An outside test of clients sent Datadog counts every 2 s, and recorded `sum without (host) (orders)` every 6 s. The `increase` of the recorded series was 80 for 240 orders, and nothing warned.

## The cause

A bare name gives a series' last delta. A rule took that once in each interval, and so skipped or repeated deltas as a [subquery](../subqueries-of-deltas.md) would. Its output kept `__temporality__="delta"`, so `increase` added the samples up. Under `sum by (job)` the label was lost, and `increase` took them for a running total.

The broken rule: a series is marked as deltas just if its points are changes that each count once.

## The fix

Each recording rule that samples a selector asks the index whether that has deltas. The question goes in the rule's batch, beside its own scans. If there are any, the expression is rewritten:

| The result is | The rule records |
|---|---|
| Linear in the deltas | Their sums over its interval, marked as deltas whatever it groups by |
| Anything else, such as a `max` or a ratio | What the query gives, without the mark |
| A sum of a selector of deltas and one of other series | Nothing. It fails, and says what to write |

An interval without a delta gets a 0 for as long as the bare name would show the series. Otherwise a group that is faster than its sender would record a series that comes and goes, and `absent` would page. A replay asks for the same by the parameter `record_interval`. Early evaluation no longer relies on the mark to tell which recorded series a late one could change.

| Option | Why not |
|---|---|
| Fail every such rule | The commonest rule on Datadog's counts has one right answer. And a rule of `max` that feeds an alert would stop paging. |
| Have the nodes sum deltas in place of sampling them | It needs a new message, and would turn a ratio into 0 over 0 between two deltas. |
| Ask in a round of its own, as subqueries do | Most recording rules sample some gauge, and all of them would have left their batches. |

Our first rewrite was `x * 0` for the empty intervals. After `offset (2 * 30s)` the parser took the `* 0` for a part of the offset, which the test found.

## What it costs

A batch of 20 small rules of gauges took 1.37 to 1.53 ms against 1.17 to 1.42, in three runs of `BenchmarkRecordedGauges`. A rule that meets deltas takes two more rounds of calls, and is in no batch. Its series may gain or lose the mark, which happens only from cluster version 10 on. The ruler then ends the old series as it ends any other. A window that a rule does not evaluate leaves out that interval's deltas.

## The tests

`TestARecordedDeltaCountsOnceAtAnyInterval` compares the increase of 17 recorded expressions with that of their input, at three intervals. `TestARuleThatIsNotLinearInItsDeltasRecordsNoDeltas` has the others, and `TestARuleAndItsReplayRecordEachDeltaOnce` runs a real node.
