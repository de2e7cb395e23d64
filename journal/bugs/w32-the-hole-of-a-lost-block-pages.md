# W32: the hole that a lost block left in a recorded series paged

Area: Rules and the pager

## How it showed

A block was missing for six minutes, as when the bucket's folder is unmounted, and a recording rule that no rule read failed meanwhile. An alert on `count_over_time` of its series was made afterwards, and paged for the hole.

And when a recorder that needed a lost block was taken out, its reader `busy > 5` went on by the last point for five minutes. A breach of 50 seconds so satisfied `for: 1m`.

## The cause

[D15's fix](d15-lost-block-stops-a-group.md) noted no gap for a rule without readers. The gap that it did note looked like that of series which were left out, after which the stored ones can be trusted.

## The fix

Every recording rule that fails for a lost block gets a gap, whose cause is put just before its end. Such a gap suspends every reader that can see it.

## The tests

`TestTheHoleThatALostBlockLeavesInARecordedSeriesPagesNobody` and `TestAReaderIsNotJudgedByTheLastPointOfARecorderThatNeedsALostBlock`, in `internal/ruler`, are the two cases. Each fails without its part of the fix.

## What it cost

A reader is suspended while its range covers the hole, for an hour at most. A longer range sees the hole after that, as it would that of any recording rule that has failed. The hole is never filled.

## What failed first

The second test passed at first, since its recorder's labels could not be known and so its reader was suspended anyway. It now records `max by (host)`.

## How it was attacked

A second reader saw the first test fail without the fix. They showed that a longer range pages for the hole, which is [W39](w39-a-long-range-sees-an-old-hole.md) and still open, and that early passes ignored gaps, which is [W38](w38-an-early-pass-judges-a-gap.md) and fixed.
