# W9: one series that was left out suspended whole rules

Area: Rules and the pager

## How it showed

Host x was stored and high for 28 minutes, and never paged, because host y's recorded series had no room. At 60% of `max_series`, one alert with `$value` in a label silenced `absent({job="api"})`.

## The cause

Any series that was left out gave its rule a gap, and any alerting rule that could see the metric was suspended. A selector without a name could see every metric.

## The fix

A series makes a gap only if some selector of the tenant could match it, going by its matchers of equality. A rule whose alerts each depend on series of their own goes on, with an error. Aggregates, joins and `absent` are still suspended, because their answers would be wrong.

We did not raise the priority of `$value` alerts that some rule reads. They would fill the tenant, and have its senders refused.

## The tests

`TestASeriesThatIsLeftOutSuspendsNoAlertOfAnother` and `TestASeriesThatNoRuleCanSelectSuspendsNothing`, in `internal/ruler`, are the cases that showed the bug. Both failed on the code from before the fix.

## What it cost

The catalog keeps more matchers for a selector without a name, in the same format. A group that is not sent again keeps the old, wider reading. A rule that is suspended still shows that only as its error, which the known limits say. A rule that goes on departs from the words of promise R12, which is [W30](w30-a-rule-with-left-out-series-goes-on.md).

## What failed first

Nothing.

## How it was attacked

A second reader ran both cases again, and they passed. A total that is suspended still loses its page for good, which is [W22](w22-a-total-with-left-out-series-misses-a-breach.md).
