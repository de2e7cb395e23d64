# T1480: the end of an Agent's `expected_tags_duration` doubled a sum

Area: Queries, the UI and the commands

## How it showed

An outside test of the fix of [T1323](t1323-host-tags-merge-two-series.md) found it, in 2 of 2 runs. `sum(queue{env="prod"})` doubled, and paged. No release had it.

## The cause

The label `__host_tags__` told a series that had a tag from its host from one that had sent it. The Agent goes from the one to the other.

## The fix

That fix is undone. `TestATagIsTheSameLabelWhetherASeriesOrItsHostHasIt` guards against its return.
