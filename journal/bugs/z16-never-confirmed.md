# Z16: over slow links, a node could never confirm its copy of the catalog

Area: Old copies of the catalog, and late calls

## How it showed

In a test of `catalog`, the leader took 600 ms to answer, and `Confirm` never succeeded. Such a node would answer 503 for good to a request with one point that is too old, so that its sender would be stuck. It would also expire nothing.

## The cause

The fixes of [S2](s2-old-retention.md) and [Z9](z9-final-refusals.md) wait half a second for the catalog, however far away that is. The fix of [P22](p22-an-election-refused-writes.md), which was made at the same time, has writes wait longer in any case.

## The fix

`Confirm` also allows for twice what the last answer took. The call that it gave up on goes on, so one failure is enough to learn that. A longer fixed wait would have delayed pages and queries in every outage of the catalog.

## The tests

`TestACopyIsConfirmedOverSlowLinks` failed without the fix, and passes now.

## What it cost

If the catalog fails while the links are slow, a caller may wait for up to three and a half seconds.

## What failed first

Nothing: the first version passed.

## How it was attacked

We tried nothing else.

A second reader let the leader's delay jump between 10 ms and 1.4 s, on a fake clock. At most one confirmation in ten failed after each jump. At 2 s none succeeded, since no call to the catalog waits for longer than 1.5 s.
