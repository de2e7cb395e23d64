# Q12: a restore gave a resharded tenant's pairs a counter's reset

Area: Queries, the UI and the commands

## How it showed

We found it by reading, while fixing [Q8](q8-pair-depends-on-the-range.md). A test on real processes then showed it. Counters that had no reset in the source had some after a restore, at the moment of the resharding, for good.

## The cause

A restore, and a backup of one tenant, read one partition at a time and merge each pair there. So they took the resharding for the end of both halves, as queries had, and stored the result.

## The fix

For a tenant that has been resharded, they copy the halves as they are stored, and queries merge them in the new cluster.

Doing so for all tenants would be simpler. But which half is preferred follows from the cluster's seed, so half of all restored pairs would answer with other points than before.

## The tests

`TestAPairsCounterIsNotResetByTheRestoreOfAReshardedTenant` in `test/cluster` is the first case, for both kinds of backup. It failed without the fix.

## What it cost

Such pairs take twice the series and points in a restore, as they did in the source, and may be read from the other half afterwards. A node of an earlier release refuses their label, which the restore reports.

## What failed first

Nothing.

## How it was attacked

The test has either half ahead of the other, at every phase of the interval, since it cannot know which is preferred or when the resharding takes effect.

A second reader restored a tenant that had never been resharded, and found the points of one half gone. That was [Q15](q15-restore-drops-a-half.md), since which the halves of all tenants are copied.
