# A46: a window that a recorder can never finish holds its readers

Area: Rules and the pager

Harm: Crashes and hangs

Cause: Gaps and waits in rules

**This bug is open** in part.

## Known issue

If a recording rule can never finish a deferred evaluation, the rules that read it wait until a person acts. A selector without a metric name waits for any such rule, unless that rule aggregates away a label which the selector asks for. `rules list` hides a deleted group that still has deferred evaluations.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: A notice comes. Fixable in part.

## The fix

A selector such as `{job="db"}` no longer waits for a rule such as `sum by (host) (x)`, whose series cannot have that label. The catalog keeps an edited revision until its series have been ended, since they may have had it.

A rule that keeps its input's labels could give any, and only the query that it owes can tell. The other two parts have not been tried.

## The tests

`TestASelectorWithoutANameWaitsOnlyForARecorderThatCouldGiveItsLabels` in `internal/ruler`. `TestASelectorWithoutANameIsNotHeldByARecorderWhoseSeriesLackItsLabel` shows what is left of that part, and is marked.
