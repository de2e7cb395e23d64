# U400: a host whose series are stored with its tags keeps the faults of that

Area: Queries, the UI and the commands

Harm: Lost data

**This bug is open.**

## Known issue

Where a Datadog host's series are stored with its tags, as 0.4.0 stored them, two that differ only in such a tag are one, and a gauge of one gets 400. A change of that host's tags needs room for both sets of its series, and can count a late or retried point twice. `datadog_host_tags=false` ends that, and renames the series once.

## Why it is left

These are [T1323](t1323-host-tags-merge-two-series.md), [T1184](t1184-a-change-of-host-tags-doubled-sums.md) and [T104](t104-datadog-host-tags-are-discarded.md), for the hosts that [the join](../host-tags-are-a-join.md) leaves alone.
A stored `queue{env="prod"}` may have come from a program that sends the tag, or from one that does not. To keep the two apart, one must get other labels, and an upgrade must rename nothing.
A host leaves this state at its next change of tags, unless a drop rule, a retention rule or a token names one of them.

A second tester found no fix for the merging that neither renames nor guesses. Take a host whose stored `queue{env="prod"}` has come from one program. In one history that program sends the tag, and in the other it does not.
The stored points are the same. Now both programs send, in one flush. The stored name must go on with the first program's values, and nothing says which those are.
A mark on each series, of how its last point came, would tell for series that write before the second program begins. It would be state for each series that outlasts leaders and restores, and a name would again depend on the order of writes.
The doubling at a change of tags has no such pair of histories, so the bug stays open.

## The test

`TestTagsThatAreStoredInAHostsSeriesMergeNoneOfThem` in `test/cluster` is marked as expected to fail.

## Whether it has a fix

Second reader, 2027-01-10. **It stays open.** The two histories of the merging hold only as long as nothing may be renamed, and `datadog_host_tags=false` already ends it for an operator who accepts that. A gauge's collision is a clear refusal. The room and the double count at a change of tags have no two histories, and happen once for most hosts. Their fix is to count the renamed series as the same ones, and to compare a late point with both.
