# Fine print: limits

The constants and rare cases behind [the manual's page](../../docs/limits.md), whose headings these follow.

A change reaches the nodes at once, unless they are cut off from the catalog. Such a node answers 503 where its own copy of the settings would refuse points for good.
A change of `lateness_seconds`, `retry_horizon_seconds`, `ha_replica_label` or `exemplar_bytes` is answered with 200 only once the nodes that keep the tenant's partitions have it. After a 503, repeat it before you rely on it. The tenant `_default` sets the limits of all that have none of their own, and [the reference](../../docs/reference.md#tenant-settings) lists every setting.

## What counts

**Rates.** `max_points_per_second` and `max_new_series_per_second` each allow a burst of 10 seconds' worth. A request's points are taken whole or not at all. The request passes as long as any allowance is left,
and what it takes beyond that is deducted from the following seconds. Backfill counts too, but leaves half of the burst to live data. A tenant with no allowance left is refused before its request is decoded.

## Stored bytes

Points count only once they have been written to a file, so a tenant can overshoot by about five minutes of writes. The output of rules is counted, but is never refused for this.

## Points from the future

A point over 10 minutes ahead of the node is not stored. Either clock may be the wrong one, so the cluster goes by all its senders' requests of the last two minutes, whichever tenant and node they were for.

| The requests that could be stored | A request with such a point gets |
|---|---|
| Keep pace with the date, as in ordinary use | 400, and its other points are stored |
| Run over two minutes ahead of it, as a backlog does when the nodes' clocks have stood still | 503 with `clock_ahead` |
| Come from fewer senders, by address, than share the point's time | The same |
| There are none | The same for a minute. Then 400 for a minute, in case a relay has good points queued behind, and then 503 again |

That 503 delays the tenant's alerts as any other does. After an hour of it the date is believed. Backfill always gets 400, as does a point beyond the year 2200, which has the wrong unit.

## What a request may hold

- a native histogram whose zero threshold is NaN;
- a native histogram of more than 10,000 buckets, or any histogram of more than 256 KiB as it is sent.

Labels may come in any order, and one with an empty value is no label. A body may have 32 MiB, before
and after decompression. Written out for each series, its labels may take 1 GiB, and all else 128 MiB; more gets 413. So does a request that would need over an eighth of
its node's `--memory`: about 100,000 series on a node of 256 MiB.

## How exact the limits are

| When | The tenant may go over by |
|---|---|

## How tenants share a node

With or without limits, a tenant cannot take a whole node from the others. Of memory, and of the room in each queue, it may hold no more than it leaves free. So one greedy tenant gets half, and a tenant that comes later always finds some.
When the processors are short, the tenant that has lately used least goes first, and one that suddenly sends or asks for far more than usual is slowed down. [How a node is shared](../../docs/sharing.md) has the details.
