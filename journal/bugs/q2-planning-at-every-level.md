# Q2: one query for each core stopped every tenant's rules for 45 minutes

Area: Tenants, strangers and overload

## How it showed

4,900 minus signs before `(sort(m) + label_replace(...))`, with a costly pattern, are within all limits. Two such queries on two cores made another tenant's queries time out, and its alert never fired. As rules they came back after a restart.

## The cause

An expression that has no plan is searched for parts that have one. The search compiled each level from scratch, and so parsed the pattern 4,900 times, at 0.55 s each. It held a core throughout, and never asked whether its time was up.

## The fix

A `Planner` remembers which parts have no plan, and what it has found out about each pattern. It also asks the context at each step, on the query's own turn, so whatever is still slow gives way to others and ends at the timeout. The second alone would have left such a query failing after a minute of work, where it now takes about as long as parsing it.

## The tests

`TestPlanningTakesAboutAsLongAsParsing` in `query` took 10 s for each of its expressions without the fix. `TestFindingSubplansTakesAFewStepsForEachLevelAndCanBeStopped` in `query/plan` counts the steps. The first case is now the slow test `TestAFewQueriesThatAreSlowToPlanStopNoOtherTenant`, which fails on the old program and passes on this one.

## What it cost

Planning looks each node of the expression up in a map that is usually empty.

## What failed first

The first case passed on the old program on a faster machine, although both queries hung there too. The other tenant's queries were probably quick enough to count as small. The test now also checks that nothing is still being planned.

## How it was attacked

We looked for parts that have a plan which is then turned down, as for native histograms. Those are still compiled at each level, but their patterns are remembered, and they can be stopped.

A second reader ran the first case again on real processes, and it passed. They tried no other route.
