# L81: the sole survivor of a recovery confirms no retention

**This bug is open.** It was found by following the steps of a recovery in [the guide](../docs/backup.md#when-a-majority-is-gone-for-good) on three processes.

## How it showed

Two of three nodes were lost, and the third was recovered and started. Step 6, `tidemark tenant set _default retention_days=15`, got 503 after 8 s, four times in a row. The change was made, but the answer said not to rely on it. It got 200 once one new node had joined. Queries and a restore worked. No point was lost, and no answer was wrong.

## The cause

This was found by reading. Since [P23](bug-p23-expired-points-in-an-election.md), most voters of a tenant's first partition must confirm a retention. `BindRetentions` takes those voters from the catalog's placement, which goes on naming the lost nodes until others take their place. A backfill that only a raised retention admits should wait in the same way, which we did not try.

## What is left to try

No fix has been built. Either a recovery takes the lost nodes out of the placements, or removed members do not count towards that majority. `BoundRetention` must then count the same voters, or a query could miss a retention that was confirmed.

## The tests

`TestASoleSurvivorConfirmsItsRetention`, a slow test in `test/cluster`, shows it, and is marked as expected to fail.
