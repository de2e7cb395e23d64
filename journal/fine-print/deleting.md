# Fine print: deleting series and tenants

The constants and rare cases behind [the manual's page](../../docs/deleting.md), whose headings these follow.

## Series

- **A write that had reached a node before the call** is deleted with the rest, or gets 503 if it is held up for over a quarter of a second and has a point or exemplar that the deletion names. Each deletion waits that long for such writes, or from 3 to 9 s if one of the tenant's has been refused in the last half minute. If its retry is refused too, that lasts for three of its sender's pauses, and at most half an hour. So give a deletion 30 s to answer.
- **A series that has no point left** stops counting against `max_series` and leaves the lists of series and labels. Lists know a series' span only to the minute. So if the range begins within a minute of its first point or ends within
  a minute of its last, or if it took several deletions to cover it, its labels can stay in them and on disk until it has been idle for about four hours. To remove labels for certain, give no range.

## A tenant

If one of its partitions has no majority, the answer is 503. The tenant is gone from answers all the same, and the deletion ends by itself when the partition is back. Until then the name cannot be used, and writes to it get 503.

A later tenant of the name starts empty, and the deleted one's tokens never reach it, even at a node that has not heard of the deletion. A request that is under way during the deletion gets 503, or 401 if it reads. Without authentication, a sender that is still running creates one with its next write. The name itself is kept, with its partitions: a later tenant has the same ones, so it cannot have fewer.

## When the bytes are gone

| Place | When |
|---|---|
| Blocks | The partition's leader rewrites those that have deleted points, a day at a time, and merges them as it does. It begins within ten seconds, unless a merge is due, and takes at least a second for each day, so a deletion across 13 months adds ten minutes or more to the times below. |
| The cache of the bucket | As soon as a block is replaced. |
| The bucket | One to two minutes after that. A bucket that keeps versions needs a rule that expires those. |
| Each replica's own files | With its next snapshot, within five minutes. `tidemark_shard_tombstones` then returns to 0. |
| The write-ahead log | Within about 12 minutes of when the points, or the request, were written. |

These times assume that the partition has a leader and the bucket works. A node that is down keeps its copy until it is back, and the disk of one that has been removed is yours to wipe.
Files are deleted, and not overwritten.
