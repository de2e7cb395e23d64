# L374: a long range over the points that a recovery had lost still paged

Area: Joining, replacing and recovering

**Fixed.** After `tidemark recover`, a rule whose range was longer than about a minute, or that had an offset, could page for the points that were lost.

## The cause

[A held page](../one-report-after-a-recovery.md) is released if it still fires 30 s after its group's first two windows. A longer range still covers the loss by then. One that fires only later, as with an `offset`, is not held at all, and lacks the annotation too. This is what [L56](l56-rules-page-for-lost-points.md) left.

## The fix

An alert that can fire for lack of points [is held while it reads the lost time](../pages-that-read-a-hole.md), for two hours at most, and a report with its labels stands for it meanwhile. The other rules of its group are not held.

## The tests

`TestALongRangeOverLostPointsDoesNotPage` was marked as failing. `TestAHoleAddsNoPageAndLosesNone` has ranges, offsets and recording rules, and demands the true pages too.
