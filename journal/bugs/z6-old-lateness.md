# Z6: rules went by an old lateness, and paged for a sender that was within it

Area: Old copies of the catalog, and late calls

## How it showed

Five nodes were split two from three, with a tenant's partition on the smaller side. `lateness_seconds` was raised to 600 on the larger, with 200. The sender paused for 12 s, and `absent_over_time` paged.

## The cause

Rules must go on without the catalog, and the 200 said only that the catalog had the change.

## The fix

A change of `lateness_seconds`, `retry_horizon_seconds` or `ha_replica_label` is answered with 200 only once the leader and most replicas of each of the tenant's partitions have confirmed that they have it. Otherwise it gets 503, which says that it is made but must not be relied on. Stopping the rules instead would have missed real pages.

An edited or deleted rule also went on by its old definition on the smaller side. That was [Z12](z12-old-rule.md).

## The tests

`TestASenderWithinItsLatenessPagesNobody` is the first case, [changed](../changed-fault-tests.md#old-copies-of-the-catalog-and-late-calls) to keep sending until the 200 comes. It failed with the binary of 18c2b0d, and passes now.

## What it cost

Those settings get 503 while one of the tenant's partitions has no leader and a replica that does not answer, or for `_default` any tenant's. It needs cluster version 3.

## What failed first

Nothing: the first version passed.

## How it was attacked

We had a replica miss the change, and then lead while it still could not reach the catalog. It went by the old value, which is [Z14](z14-elected-with-old-settings.md).

A second reader ran the original case, which still pages, and rightly: it stops sending while its change of lateness is being refused. A stalled partition drew a needless 503, which is [Z17](z17-settings-refused-without-need.md). By reading, the leader and a learner counted as a majority. That was mended with Z14.
