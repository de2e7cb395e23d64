# W81: a failing recorder moved, and its readers paged for the series that had been left out

**Part of this bug is open.**

## How it showed

In an attack on [W61's fix](bug-w61-a-failing-recorder-ends-its-gap.md). Series of `each` were left out, its rule began to fail, and it was then moved to another group, where it failed too.
`count(each) < count(load)` fired for 200 s. With room it did not.

## The cause

A gap says up to which window its rule has failed since. A rule that has left its group has no more windows, and its successor has no gap to prolong.
The old series go on, since they are handed to the successor. So the readers went by the short points that those ended with.

## The fix

If a rule was still failing when it left its group, its gap counts for as long as a query can see its last points. That is so both while the old group has the gap and once the catalog does, which is given a longer `interval`. No format changed.

## What is left

The old rule may be running, with series left out, until it moves, and its successor may fail from its first window. The readers then go by the short points for up to five minutes.
`TestNoReaderGoesByTheShortLastPointsOfARecorderWhoseSuccessorFails` is marked as expected to fail.

The same five minutes for every gap that is open as its rule leaves would cover that. We did not build it, since to drop or relabel a recorder is how a full tenant makes room, and each such edit would then cost its readers their pages for five minutes.
An exact fix would have the successor take over the gap when it fails. It does not depend on the old group, so it learns of that gap only from the catalog, which may be too late.

## The tests

`TestNoReaderGoesByTheShortLastPointsOfAFailingRecorderThatMoves`, in `internal/ruler`, edits the old group, deletes it, and has the catalog finish nothing. All three page without the fix. Each also demands the page for the metric's absence once its points are gone.

## What it cost

The readers of such a rule are held for up to five minutes after its last points, even if its successor works. That includes those which judge each series apart, once the catalog has the gap.

## How it was attacked

Nobody has attacked it yet.
