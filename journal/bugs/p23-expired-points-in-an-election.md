# P23: expired points were returned while the catalog did not answer

Area: Checking the fixes

## How it showed

In the story `expiry`, a point passes its retention every second while nodes fail. Some complete answers had points that had expired, also at nodes with no fault. No answer lacked a point.
It happened in the second or two of an election in the catalog, and for as long as a node could not reach the catalog at all. The points were up to 33 s overdue. Other answers were 1 to 4 s late in hiding a point.

## The cause

There were three.

- It was the price of the fix of [S2](s2-old-retention.md). A node that could not confirm a retention hid nothing, since it might have been raised.
- A point was hidden only once its partition's clock agreed, which lags, and stands still in an election.
- A node that had missed a *lower* retention did not even ask, if the query stayed within the one that it knew.

## The fix

Most voters of a tenant's first partition now have a retention before any client can rely on it. That is before its change gets 200, and before a point is acknowledged that only a raised retention admits. The second matters because a change that got 503 is still made. For it, the catalog remembers the shortest retention that each tenant was raised from. A voter that cannot reach the catalog takes the copy of the node that asks.

A query that cannot confirm the retention with the catalog asks those voters, and goes by the newest copy among a majority. A complete answer needs that majority anyway, so no answer is marked that was complete before, and rules go on. Nothing is *dropped* without the catalog, as before.

Each probe's answer says when its node last saw a retention change. A coordinator whose copy is older asks in the same way, however short its range, and leaves the cache of results alone.

The coordinator also sends its own time, if that is not in doubt. It takes the place of the partition's clock in hiding points, but not in dropping them. The reading node's own time must still agree.

## The tests

`TestAnExpiredPointIsNotReturnedWithoutTheCatalog` is the marked test, and `TestAQueryWithoutTheCatalogGoesByARetentionThatItHasMissed` and `TestAQueryWithoutTheCatalogGoesByARetentionThatWasLowered` are new. All are on real processes. Each fails with the program from before the fix, and passes now. S2's tests pass unchanged. The story `expiry` held in one run with its first seed, 270101.

Written with the fix, for its parts: `TestNoExpiredPointIsReturnedWithoutTheCatalog`, `TestARetentionIsBoundAndReadWithoutTheCatalog`, `TestARetentionIsBoundOnlyIfNoMajorityCanMissIt`, `TestATenantRemembersTheShortestRetentionThatWasRaised`, `TestAPointThatOnlyARaisedRetentionAdmitsWaitsUntilThatIsBound` and `TestASureTimeHidesPointsWhileThePartitionsClockStandsStill`.

## What it cost

A change of `retention_days` gets 503 while the tenant's first partition has no majority that can save it, although the change is made. For `_default` that is any tenant's. So does a backfill beyond a tenant's earlier retention, whose first request at each intake also takes one more round of calls. Without the catalog, a query that reaches the retention takes one more round too. Just after a start, it waits until the node has compared its clock. We did not measure the speed.

It needs cluster version 4, for a call, a field of the probe and a field of the catalog.

## What failed first

Nothing that we built. On paper, binding only the change was not enough, because of the change that gets 503. A retention in the partitions' logs would have needed a leader in each, and an entry for each tenant whenever `_default` changes.

## How it was attacked

A second reader saw the three tests on real processes fail with the program from before the fix. The rest was only read. A coordinator's wrong time hides nothing early, since the reading node's own time bounds it. A node that gets a replica has a catalog that is newer than the move, and so than what was bound before it. A voter with a full disk does not confirm.

A voter that has confirmed a retention may come back with an old disk while the catalog does not answer. With the voter that never had the retention, it made a majority that knew only the old one. That is [Z26](z26-an-old-disk-tells-a-retention.md).
