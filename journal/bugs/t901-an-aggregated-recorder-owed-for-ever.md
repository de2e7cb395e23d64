# T901: a recorder over 8 MiB stayed owed after it was aggregated, and its alerts never paged

Area: Rules and the pager

## How it showed

An outside test of the core found it, in 2 of 2 runs. T293's fix caused it, and no release had it. `sum by (job, path) (errors)` met 18,000 long paths, and owed its window with the advice "aggregate it". The team did. Three minutes later the rule had the same error, and its reader had not paged.

## The cause

A correction was tried only if the query failed. The size of the result was judged later, and T293 had made that a debt too.

The rule that was broken: whatever debt an expression causes, its correction makes up.

## The fix

`queryOrCorrect` also judges the size, if there is a correction. That costs a second pass over the result in those windows.

## The test

`TestAggregatingARecorderWhoseResultIsTooLargeMakesUpItsWindows` in `internal/ruler`.
