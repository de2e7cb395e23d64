# T644: a retention rule deletes the `target_info` that a running rule reads by `info()`

Area: Rules and the pager

Harm: Lost data

**This bug is open.**

## Known issue

A retention rule deletes the `target_info` that a running rule reads by `info()`. It takes plain use.

## How it showed

An outside test of the operator's tools found it. Shown: 2 of 2 runs; the control, with a join in place of `info()`, passed 1 of 1.

A rule records `sum by (env) (count_over_time(info(x)[3h:1m]))`, which is 180 for `env="prod"`. The team gives `target_info` a retention of an hour.

Expected: three hours are spared, as they are for the join.

Got: they are deleted. The rule records 60 for `prod` and 120 without `env`, and the alert on it pages.

## The cause, as the tester gave it

I am sure. `inspect` in internal/ruler/rules/graph.go sees only written selectors, so `Flow.Reads` and `NeedsFrom` lack the one that `info` implies. T647 has the same cause.

## The same mistake elsewhere, and a fix that would end its whole kind

A template's query is not spared either. Seen twice, with no script: an annotation with `query "count_over_time(d[3h])"` gave 59 for about 180. By reading, a written second argument of `info` lacks the first's `offset`. Have `inspect` add what `info` reads, and have retention spare templates' queries or say that it does not.

## What has been tried

No fix has been tried yet.

## The test

`TestARetentionRuleKeepsWhatARuleReadsByInfo` in `test/cluster` shows it.
