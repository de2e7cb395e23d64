# L374: a long range over the points that a recovery has lost still pages

Area: Joining, replacing and recovering

## Known issue

After `tidemark recover`, a rule whose range is longer than about a minute can page for the points that were lost. Silence such alerts before you recover.

## The cause

[A held page](../one-report-after-a-recovery.md) is released if it still fires 30 s after its group's first two windows. A longer range still covers the loss by then. One that fires only later, as with an `offset`, is not held at all, and lacks the annotation too. This is what [L56](l56-rules-page-for-lost-points.md) left.

## Why it is not fixed

Holding a whole group for its longest range missed true pages of its other rules. A doubt for each rule, over the times that it reads, would spare those. Such an alert would have to be listed while it still fires, and page if it outlasts the range. A report can list only spells that have ended, so far.

## The tests

`TestALongRangeOverLostPointsDoesNotPage` is marked as failing.
