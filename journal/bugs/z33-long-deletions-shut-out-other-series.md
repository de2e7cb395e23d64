# Z33: long or many deletions shut out a tenant's slow writes of other series

Area: Old copies of the catalog, and late calls

The fix of [Z19](z19-abandoned-write.md) caused it, and no release had it.

## How it showed

On a fake clock, writes took 600 ms to reach their leader, while their tenant made one deletion after another with a selector of 10 KiB. A write got 503, and was told that some of its points were deleted, though no deletion named any. Fifty short deletions at once did the same. Each retry meets new deletions, so that would last as long as a job that cleans up.

## The cause

A replica remembered 8 KiB of a tenant's deletions, and took the rest to name every series. That was meant for old ones. But a long one was beyond the room from its first moment.

## The fix

The deletions of the last 9 s have a MiB. That is as long as a running node keeps a request, so older ones can refuse a write once, and not its retry. A timer gives the room back. A node's replicas share one copy of each deletion.

Beyond a MiB such a write is refused as before, and the tenant's deletions then [wait for its retry](z34-a-stream-of-deletions-shuts-out-a-slow-write.md).

## The tests

`TestAStreamOfLongDeletionsShutsOutNoFarWriteOfOtherSeries` in `internal/intake` got 503 without the fix. `TestABurstOfDeletionsTakesBoundedRoomAndGivesItBack` in `internal/partition` guards the memory.

## What it cost

A replica remembers up to a MiB of a tenant's deletions for 9 s. A write that is held up is matched against each deletion that came meanwhile, where about 50 were the most.

Noting a deletion takes time for each that is remembered. That shows only when a replica replays thousands at once: on busy cores 1,000 took 0.1 s, and 7,000, which is about all that there is room for, took 3 s. The timer also keeps a closed replica in memory for up to 9 s.

## What failed first

Nothing.

## How it was attacked

A second reader measured that time, and read whether the timer can make replicas differ. It cannot. It only merges a list that a leader consults before it proposes, and merging only makes it refuse more. Applying an entry writes to that list and takes nothing from it, and a snapshot has its tenants from another one.
