# W43: a breach never pages if it ends while the alert's range covers a hole

**This bug is open.**

## How it shows

A recording rule was set aside for ten minutes. Over an hour later, the mean of its series over two hours was above an alert's threshold for a quarter of an hour. The rule showed an error, and nobody was paged, then or later.

## The cause

It is the price of [W39's fix](bug-w39-a-long-range-sees-an-old-hole.md). The mean depends on points that were never recorded, so the alert may not fire on it. In the first hour after a hole this was already so, as [W36](bug-w36-a-costly-recorder-pages.md) tells. Before that fix the alert would have paged here, but so would one that only the hole had caused, which is worse.

## The test

`TestABreachPagesThoughItEndsWhileItsRangeCoversAnOldHole`, in `internal/ruler`.

## What was tried

W39's fix lets an alert fire whenever its expression shows that the hole cannot be the reason. Nothing shows that of an average, since the missing points could have had any value.

The page can only come if the hole is filled: the rule must record those windows once it can be evaluated again, and so must the recorders that read it. That needs the old definition to be kept and a committed window for each rule, as [W22](bug-w22-a-total-with-left-out-series-misses-a-breach.md) does, and has not been built. It is no help if the block is gone for good.
