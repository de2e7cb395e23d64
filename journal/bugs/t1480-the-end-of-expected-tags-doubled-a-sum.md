# T1480: the end of an Agent's `expected_tags_duration` doubled a sum

Area: Queries, the UI and the commands

**This bug is fixed,** for the second time. See [the last section](#the-second-fix).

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

## Whether it has a fix

Second reader, 2027-01-10. **It has one, so it stays open.** Release 0.4.0 gave the right sum, which shows that this is a price of the join and no limit. The two histories also differ at the next flush: a second program leaves the first series running, and the Agent's change does not. So the doubling need last one flush, and not five minutes.

The join could leave out a series with its host's tag once the same series without that tag has had two points since its last. That drops a second program's gauge early if it is slower than the first, so the Agent's own sign is the better fix. Neither is small, and neither is built.

## The second fix

If `datadog.agent.running` and all other series of its host in that request have a key that hosts announce, the intake reads that host's last announcement. If each series has all of its tags, the host is stamped, as 0.4.0 stamped all.
That renames none of the request's series, and they keep their labels when the Agent stops adding the tags, and when it starts again. An Agent's own `version` alone starts no read.

The other direction doubled too: an Agent that is given the setting, or other tags, renames its series itself. So for ten minutes after a change, a series that has sent all its host's tags also ends its former self without them. Release 0.4.0 doubled those at a change of tags.

We thought of doing without the sign, for a host that has no series without the tags. A real Agent always sends the sign, so that would only add a guess. No real Agent was run.
A tenant with `datadog_host_tags=false` stamps no host, as before. One whose catalog has no room for the host tells the sender. The endings [have since been replaced](../ending-by-what-is-stored.md).

`TestATagIsTheSameLabelWhetherASeriesOrItsHostHasIt` now plays five runs of an Agent on three nodes, and [sends the sign](../changed-tests/stamps-that-merge-nothing.md).
