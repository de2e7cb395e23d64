# T1450: a moved rule does not match a metric that first appears after the move

Area: Rules and the pager

## What happened

A rule such as `a / sum by (job) (b)` that is moved from a Prometheus with `external_labels` never matches, and `rules apply` does not name it if `a` has no series yet. Add the external labels to each `by`.

## How it showed

An outside test of moved rules found it, along with [T1414](t1414-alerts-kept-a-moved-rules-label.md). A counter of panics first appeared 12 s after its alert was loaded, and the alert never paged.

## The cause

Only one side has the external label. The fix of T145 names such a rule only if that side's metric is stored with the label.

## What was tried first

Nothing was built. A metric that is not stored may come from another sender, and the rule is then right. Rewriting moved rules [was undone](t144-recorded-series-doubled-by-the-move.md#what-was-tried-and-undone), and did not cover this either.

## The fix

A group now [says which Prometheus it comes from](../moved-rule-groups.md). Its rules then match as they did there, whatever is stored when they are loaded.

## The tests

`TestMovedRulesGoOnWithTheSeriesOfPrometheus` in `test/cluster`, and the two oracles of that page.
