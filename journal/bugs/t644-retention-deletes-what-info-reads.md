# T644: a retention rule deletes the `target_info` that a running rule reads by `info()`

Area: Rules and the pager

## How it showed

An outside test of the operator's tools found it. Shown: 2 of 2 runs; the control, with a join in place of `info()`, passed 1 of 1.

A rule records `sum by (env) (count_over_time(info(x)[3h:1m]))`, which is 180 for `env="prod"`. The team gives `target_info` a retention of an hour.

Expected: three hours are spared, as they are for the join.

Got: they are deleted. The rule records 60 for `prod` and 120 without `env`, and the alert on it pages.

## The cause

`inspect` saw only written selectors, and `info` implies one. It took a second argument, such as `{env=~".+"}`, for a selector of any metric at the rule's own time. Nothing knew of the queries in templates.

The rule that was broken: one function says which series and times a rule reads.

## The fix

`readsOf` in `ruler/rules/reads.go` is that function. Dependencies, retention, unused metrics and replays all go by it. For `info` it gives the metrics that Prometheus would choose, at the call's own time and at that of each selector in its first argument. Prometheus uses one of those times, and covering all spares a copy of how it chooses.

`Rule.TemplateReads` follows a template's strings through `print`, `printf` and variables to each `query`, and hands the text to `readsOf`. A part that is known only at run time matches anything. If the text then does not parse, the query counts as reading every series at the window's time. Sparing everything for ever was the other choice, but one such annotation would then switch off all of a tenant's retention rules.

The catalog keeps each group's flow, and those that are stored already lack what `info` reads. So a group whose text may call `info` is parsed. A new version of the flow would have had every node parse every old group.

## What failed first

With only `inspect` mended, `info` still did not wait if two groups recorded `target_info`. Those are told apart by `Rule.lookups`, which had a list of selectors of its own.

## What it cost

Groups that call `info`, or have the word `query`, are parsed when retention is due and when unused metrics are listed. No format changes.

## The tests

`TestARetentionRuleKeepsWhatARuleReadsByInfo` in `test/cluster`. In `ruler/rules`, `TestReadsCoverWhatTheEngineSelectsForInfo` has Prometheus's engine for its oracle, and `TestWhatATemplatesQueryReads` has the templates.
