# U400: a host whose series are stored with its tags keeps the faults of that

Area: Queries, the UI and the commands

**This bug is fixed.** [The last section](#the-fix) says how, and where the fix is a refusal.

## How it showed

Where a Datadog host's series are stored with its tags, as 0.4.0 stored them, two that differ only in such a tag were one. A change of that host's tags could count a late or retried point twice.

## Why it was left

These are [T1323](t1323-host-tags-merge-two-series.md), [T1184](t1184-a-change-of-host-tags-doubled-sums.md) and [T104](t104-datadog-host-tags-are-discarded.md), for the hosts that [the join](../host-tags-are-a-join.md) leaves alone.
A stored `queue{env="prod"}` may have come from a program that sends the tag, or from one that does not. To keep the two apart, one must get other labels, and an upgrade must rename nothing.
A host leaves this state at its next change of tags, unless a drop rule, a retention rule or a token names one of them.

A second tester found no fix for the merging that neither renames nor guesses. Take a host whose stored `queue{env="prod"}` has come from one program. In one history that program sends the tag, and in the other it does not.
The stored points are the same. Now both programs send, in one flush. The stored name must go on with the first program's values, and nothing says which those are.
A mark on each series, of how its last point came, would tell for series that write before the second program begins. It would be state for each series that outlasts leaders and restores, and a name would again depend on the order of writes.
The doubling at a change of tags has no such pair of histories, so the bug stays open.

## Whether it has a fix

Second reader, 2027-01-10. **It stays open.** The two histories of the merging hold only as long as nothing may be renamed, and `datadog_host_tags=false` already ends it for an operator who accepts that. A gauge's collision is a clear refusal. The room and the double count at a change of tags have no two histories, and happen once for most hosts. Their fix is to count the renamed series as the same ones, and to compare a late point with both.

## The fix

No stored series is renamed. Each test is in `test/cluster/host_tags_stamps_test.go`, and fails without its part.

| Fault | Fix | What lost |
|---|---|---|
| Two gauges that took turns were acknowledged and mixed | The keys that a gauge inherits are part of its [variant](../../internal/intake/variant/variant.go). One writer gets 400, which names the tag and `datadog_host_tags=false`. As for any two writers, three switches pass first, and answers warn of that time | To store the inheritor under another name when one request has both. Its name would depend on how the Agent cuts its flush, and sums would double |
| Equal counts of two programs, in two requests, passed for a retry | A count that repeats a stamp has a hash of it in the nanoseconds of its origin, which Datadog never fills. That begins at `apart_from`, by the point's time | To begin at the finalizing. A retry across that moment would count twice |
| A fast clock's count was retried across a change, and got two names | A change applies only after the host's newest stored point | To delay each change by the ten minutes that a clock may be fast |
| A node that was cut off from the catalog stored a retry under the former tags | It first reads the host's last announcement from the partitions, and answers 503 if that is not the one it knows | To refuse all stamped hosts without the catalog. An outage of that would stop every upgraded tenant |
| A series' first point came after the markers that were to end it | A point from just before a change looks for its successor, and ends its own series at that one's first point | A marker at the time of the change, which leaves a gap |

So the intake now reads, by `query.Engine.StoredTimes`. It does so at a change of stamps, for a late flush just after one, and for each flush of a stamped host while it cannot reach the catalog.
Each change of stamps is also stored as an announcement, so a token with a selector no longer sees `datadog_host_info` in any tenant.

A change still needs room for both sets of series, as any sender's change of labels does. Without it the new series get the limit's clear refusal, and the former ones are not ended.
The counts of two programs still add up in one series, whose sums are right. The marked test demanded 202 for both gauges, and [was replaced](../changed-tests/stamps-that-merge-nothing.md).
