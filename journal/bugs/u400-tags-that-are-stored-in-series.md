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

## The test

`TestTagsThatAreStoredInAHostsSeriesMergeNoneOfThem` in `test/cluster` is marked as expected to fail.
