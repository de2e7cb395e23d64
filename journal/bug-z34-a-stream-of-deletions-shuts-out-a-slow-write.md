# Z34: a stream of deletions shuts out a slow write of the same series

It is open. It is a cost of the fix of [Z19](bug-z19-abandoned-write.md), which we keep, since deleted points that come back are worse than a refusal.

## How it showed

On a fake clock, writes took 600 ms to reach their leader, while their tenant deleted the same metric again and again. A sender that retried after each second got 503 for over 10 s, which breaks promise G16. Nothing is lost, and the write succeeds once the deletions pause. Other tenants' writes are not refused.

## The cause

A write gets 503 if it is held up for over 250 ms and a deletion of one of its points is called meanwhile. Each retry meets a new deletion. A write of any of the tenant's series fares the same if over a MiB of deletions come while it is held up, since the leader [has no room](bug-z33-long-deletions-shut-out-other-series.md) to tell what those name.

## What is left

Nothing has been built. A leader that is sure that the write reached its intake before the deletion was applied could leave out the named points and acknowledge the rest. It knows only a time that the write came after, and would also need one that it came before. A mistake there would lose an acknowledged point.

## The tests

`TestAStreamOfDeletionsShutsOutNoFarWriteOfTheirOwnSeries` in `internal/intake` is marked as expected to fail.
