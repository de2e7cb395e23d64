# Z10: a late copy of a deletion took later writes

Area: Old copies of the catalog, and late calls

## How it showed

In a partition where the tenant had no points, a deletion that was applied a second time deleted what had been written since. It showed only in a Go test.

## The cause

A repeated deletion was known by its tombstone, and such a partition keeps none.

## The fix

Each replica remembers the IDs of the last 1,024 deletions that it has applied, and a leader acknowledges one of those without proposing it. A deletion also asks its caller first, as in [L5](l5-late-copies.md), which covers a replica that has lost those IDs by loading a snapshot.

## The tests

`TestALateCopyOfADeletionTakesNoLaterWrite` in `partition`. It is the case that first showed the bug. It fails without the remembered IDs, and passes now.

## What it cost

8 KiB for a replica at most, and one more round trip for a deletion.

## What failed first

Nothing: the first version passed.

## How it was attacked

A deletion whose caller was cut off could have kept the partition's other deletions waiting while it asked. It now asks before it queues, and any later question has two seconds.

A second reader saw the test fail without the remembered IDs. By reading, a copy that comes after they are lost is either given up, and not admitted, or still awaited, so that the deletion has not been acknowledged yet. No other case was run.
