# F1100: a retention rule made panels with a regular expression panic

Area: Queries, the UI and the commands

## How it showed

A tenant has a retention rule for `{job="debug"}`. A planned query with `job=~"api|web"` that reached back beyond the rule then dereferenced nil. A dashboard's variables make such selectors. The bug was in no release.

## The cause

A plan keeps its regular expressions uncompiled, to save memory, and the nodes compile them. The warning about retention rules was handed those matchers, and called `Matches`.
Its test asked only for bare ranges, which have no plan, and had no regular expression in them.

## The fix

The warning compiles the selector itself, once a read reaches back beyond some rule. It leaves out patterns over `regex.Small`, so at worst it warns without need.
`TestTheWarnerJudgesAPlansRegularExpressions` takes its matchers from a real plan.
