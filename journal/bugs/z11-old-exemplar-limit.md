# Z11: an intake with an old limit evicted exemplars that had been acknowledged

Area: Old copies of the catalog, and late calls

## How it showed

We found it in going through every read of the local catalog. `exemplar_bytes` was raised, and 100 exemplars were stored. One more, through a node that had missed the change, left only the few that the old limit has room for.

## The cause

The limit that went into the log was the one in the intake's copy of the catalog.

## The fix

The leader puts in the larger of that and its own. If even that is less than the store holds, it asks the catalog, and without an answer keeps the store at its size. Nearly every store evicts something, so asking each time would have put the catalog on the write path.

## The tests

`TestAnIntakeWithAnOldLimitEvictsNoExemplars` fails without the fix, and passes with it.

## What it cost

A lowered limit takes effect only once both nodes have it.

## What failed first

Nothing: the first version passed.

## How it was attacked

Only by reading, which led to the question to the catalog. If both nodes have missed the change, the store does not shrink, but nor does it grow: the oldest exemplars make room, as before the change.

A second reader ran that last case on real processes, and acknowledged exemplars were evicted far below the limit. That is [Z27](z27-a-leader-with-an-old-exemplar-limit.md).
