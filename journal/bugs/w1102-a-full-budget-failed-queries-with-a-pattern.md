# W1102: a full budget failed the queries with a pattern on its label

Area: Queries, the UI and the commands

**This bug is fixed.** It was in no release.

## How it showed

Once a budget on `job` had rejected a series of a metric, `metric{job=~"a|b"}` got 422, "invalid memory address or nil pointer dereference". Dashboards' variables make such selectors, so they failed just as a burst began. Rules read by the same path.

## The cause

A plan keeps its regular expressions uncompiled. The check of whether a selector rules out the rejected values matched with them. Its tests had only `=`.

## The fix

The matchers are compiled once a rejection with values is found. One that is too large to compile there rules nothing out, so the answer has the warning.

## The test

`TestAPatternOnABudgetsLabelIsWarnedIfItMatchesTheFullValue` in `internal/query`.
