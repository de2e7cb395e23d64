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

Those two histories rule out a fix that looks only at the two series. They do not rule out every fix, so this is no limit. A second tester weighed these, on paper:

| Option | What stands against it |
|---|---|
| End `queue{env="prod"}` with a stale marker when `queue` begins | It guesses. In the second history the sum lacks the first program until its next point. The intake would also need each host's tags again. |
| Store every host's series with its tags again | T1323, for all hosts |
| Let the Agent's own `datadog.agent.running` tell. It should have the host's tags exactly while the Agent adds them, so a host for which it has them all could be stored with its tags, as 0.4.0 did | It guesses nothing, and renames nothing. But an Agent in a container gives that series further tags of its own, so only a comparison with the whole announcement tells, which the intake does not have. Such hosts would get [U400](u400-tags-that-are-stored-in-series.md). It needs a real Agent to test with. |

The last is the one to build.

`TestATagIsTheSameLabelWhetherASeriesOrItsHostHasIt` is marked as expected to fail.

## Whether it has a fix

Second reader, 2027-01-10. **It has one, so it stays open.** Release 0.4.0 gave the right sum, which shows that this is a price of the join and no limit. The two histories also differ at the next flush: a second program leaves the first series running, and the Agent's change does not. So the doubling need last one flush, and not five minutes.

The join could leave out a series with its host's tag once the same series without that tag has had two points since its last. That drops a second program's gauge early if it is slower than the first, so the Agent's own sign is the better fix. Neither is small, and neither is built.
