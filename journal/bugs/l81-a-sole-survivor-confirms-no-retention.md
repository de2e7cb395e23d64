# L81: the sole survivor of a recovery confirmed no retention

Area: Joining, replacing and recovering

It was found by following the steps of a recovery in [the guide](../../docs/backup.md#when-a-majority-is-gone-for-good) on three processes.

## How it showed

Two of three nodes were lost, and the third was recovered and started. Step 6, `tidemark tenant set _default retention_days=15`, got 503 after 8 s, four times in a row. The change was made, but the answer said not to rely on it. It got 200 once one new node had joined. Queries and a restore worked. No point was lost, and no answer was wrong.

## The cause

This was found by reading. Since [P23](p23-expired-points-in-an-election.md), most voters of a tenant's first partition must confirm a retention. `BindRetentions` took those voters from the catalog's placement, which goes on naming the lost nodes until others take their place. A backfill that only a raised retention admits should wait in the same way, which we did not try.

## The fix

If half or more of a placement's voters have been removed, `BindRetentions` leaves those out, and treats the partition as one that is moving. Most of the remaining voters must then confirm, and so must the leader and most voters of the log itself.
Those are the voters that a query gives to `BoundRetention`, so it cannot miss a retention that was confirmed. Any other placement is bound as before. Backfills go through the same function.

Taking the lost nodes out of the placements would have changed what applying an entry does, and what the balancer sees.

## The tests

`TestASoleSurvivorConfirmsItsRetention`, a slow test in `test/cluster`, is the first case. `TestNodesThatARecoveryRemovedNeedNotConfirmARetention` in `catalog` fails without the fix, and also requires the refusal while the others are only silent, or the log still counts on them.

## What it cost

Nothing. No format changed. A request in the first moments after the start, before the catalog has heard of the lost nodes, can still get 503.

## How it was attacked

A second reader took the fix out, and the first case got its 503 again, in spite of the test's new wait. By reading, a placement with no voter left is never confirmed, and one that has lost only one of three is bound as before. Nothing was found.
