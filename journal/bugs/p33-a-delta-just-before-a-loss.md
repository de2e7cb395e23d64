# P33: the second checker failed a delta that was rightly refused just before a loss

Area: Checking the fixes

This was a bug of the checker, and not of the server.

## How it showed

The story `recover` with seed 530031 failed for one write, which got 400 with `conflicting_deltas`. It repeated, with another value, a delta that had been acknowledged a moment before. Two of the three nodes were killed for good 0.7 s later.

## The cause

The judge does not hold a write from the second around such a loss to be owed, since `recover` may lose it. It then forgot that the first delta had been acknowledged at all, and took the repeat for a good write.

## The fix

A delta that may be lost still counts against a repeat that was also sent around the loss, which is before any recovery. That repeat must be refused, as at any other time.

## The tests

The same record holds under the new judge. With that 400 changed to a 200 it fails, for a delta that does not count and was not refused. The second checker is not part of CI.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

A second reader judged the same record three ways. The old judge fails it for that one write, the new one holds, and the new one fails it once the 400 is changed to a 200.
