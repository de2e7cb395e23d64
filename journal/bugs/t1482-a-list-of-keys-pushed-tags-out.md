# T1482: a list of a host's keys pushed its tags out

Area: Queries, the UI and the commands

## How it showed

An outside test of the fix of [T1323](t1323-host-tags-merge-two-series.md) found it, in 2 of 2 runs. With `max_label_bytes=128`, the last of 13 short tags were left off. No release had it.

## The cause

The list in `__host_tags__` had to fit that limit.

## The fix

That fix is undone. `TestManyShortTagsOfAHostFitASmallLimitOnLabels` guards against its return.
