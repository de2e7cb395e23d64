# T1480: the end of an Agent's `expected_tags_duration` doubled a sum

Area: Queries, the UI and the commands

Harm: False pages

**This bug is open again.**

## Known issue

When a Datadog Agent's `expected_tags_duration` ends, it stops putting its host's tags on its series, and sums count them twice for five minutes. Leave that setting at 0, its default.

## How it showed

An outside test of the fix of [T1323](t1323-host-tags-merge-two-series.md) found it, in 2 of 2 runs. `sum(queue{env="prod"})` doubled, and paged. No release had it.

## The cause

The label `__host_tags__` told a series that had a tag from its host from one that had sent it. The Agent goes from the one to the other.

## The fix

That fix was undone. The doubling came back when [host tags became a join](../host-tags-are-a-join.md), since series are now stored as they are sent.

It is the other side of [T1323](t1323-host-tags-merge-two-series.md). `queue{env="prod"}` has a point, and a second later `queue` has its first, on a host with `env:prod`.
In one history the Agent has stopped adding the tag, and the sum is 50. In the other a second program has started, and the sum is 100. The points up to then are the same.

`TestATagIsTheSameLabelWhetherASeriesOrItsHostHasIt` is marked as expected to fail.
