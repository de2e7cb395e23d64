# W57: a revived catalog forgets the gap of a rule that has just moved

This bug is open.

## How it shows

[W44's page](bug-w44-a-gap-is-forgotten.md) suspected it from the code, and a test showed it. A recording rule with a hole was moved to another group. The catalog was lost before it had finished the old revision, and was revived.
An alert that counted the metric's points over two hours paged for the hole in its next window.

## The cause

A gap reaches the catalog with the change that finishes its rule's last revision. A revived catalog has no superseded revisions, since the partitions may have finished and forgotten them.
So the readers no longer ask the old group, and its next Define drops the gap. A catalog that is revived from a copy that is older than the finishing lacks the gap too.

## The test

`TestAHoleIsRememberedThoughTheCatalogIsRevivedAsItsRecorderMoves` in `ruler` is marked as expected to fail. It imitates the revival, and runs no real processes.

## Why it is open

No fix has been built. The rule state knows a rule only by a hash, so without the revision nothing says which metric the gap is of. A gap would have to name its metric, and stay in the state until a new kind of change had put it into the catalog.
After a recovery every reader would also have to wait until each partition had done so. Even that would not bring back a gap that only the lost catalog had.
