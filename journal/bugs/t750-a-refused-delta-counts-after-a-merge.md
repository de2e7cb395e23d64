# T750: a delta that got 400 counts after a merge

Area: Storage, backups and imports

**Fixed.**

## What was wrong

If one millisecond of a series gets a delta, and then by remote write a plain value labelled `__temporality__="delta"`, further deltas for it can get 400 and yet count later. Don't write a series of deltas in both ways.

## The cause

Tallies of one millisecond are joined only up to the first point that is no tally, so that a delta which has counted goes on counting however blocks are merged. The converse does not hold. A merge of the first tally with the plain point drops that point, and nothing then keeps the later tally out.

To join all tallies behind the first would lose an acknowledged delta whenever it is merged with the plain point alone. A log of refusals, as T605 describes, would mend both bugs.

## What fixed it

[A point that loses to one of an earlier period no longer enters the log](../comparing-before-the-log.md). So the plain point is either never stored, or sealed together with the first tally, and no later tally is kept out by a point that a merge could drop. `TestADeltaThatIsRefusedBehindAPlainPointNeverCounts` in `shard` shows it.
