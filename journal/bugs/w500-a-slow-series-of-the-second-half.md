# W500: the first point of a slow series in the second half is hidden until the next

Area: Queries, the UI and the commands

Harm: Wrong answers

**This bug is open.**

## Known issue

If only the less preferred server of an HA pair sends a series, at intervals of over 135 s and with the `job` and `instance` of a target of both, a query that sees just one of its points does not show that point. A graph that reaches the next point shows both, unless it is refreshed from the cache.

## The cause

It was found by comparing [standing panels](../standing-panels.md) of pairs with full reads. A series that begins in the half that does not [speak for its target](../one-half-speaks-for-a-target.md) is shown from its first point after the other half has scraped.
`Pair.Changes` spares a slow series that wait, but tells a slow one by all the gaps that the query has read, also those after the step. With one point there is no gap.

So a step depends on later points, which breaks what the results cache rests on. For that reason replicas keep no steps of pairs.

Following every series makes the steps agree, but hides the point in graphs too. The hidden point should be shown from the moment at which the wait ends, as an owed one is.

## The tests

`TestALaterPointOfAPairsSlowSeriesChangesNoEarlierStep` in `internal/query` is marked as expected to fail.
