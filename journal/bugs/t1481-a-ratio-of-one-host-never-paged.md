# T1481: a ratio of one Datadog host's series never paged

Area: Queries, the UI and the commands

## How it showed

An outside test of the fix of [T1323](t1323-host-tags-merge-two-series.md) found it, in 2 of 2 runs. `errors / ignoring(env) requests` was empty if only one side sent its host's tag itself. No release had it.

## The cause

Only the other side had the label `__host_tags__`.

## The fix

That fix is undone. `TestTheSidesOfARatioMatchWhetherASeriesOrItsHostHasATag` guards against its return.
