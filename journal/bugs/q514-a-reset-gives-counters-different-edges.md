# Q514: a reset at a takeover gave a target's counters different edges

Area: Checking the fixes

**Fixed.** What is left if neither half has seen the reset is a [limit](../../docs/guarantees.md#limits-of-a-pair).

## How it showed

A target restarted within a scrape of a takeover, and all clocks were true. The share of its fast requests read 1.06 for a true 0.89, and the 99th percentile 0.99 for 1.93. In 8,997 histories in which one half missed nothing, two counters of the target had different edges in 28, and a rise was lost in 16.

## The cause

A step from one half's point to the other's is shown only if a half that scraped on both sides has seen as much. If that half's own step had a reset, it was taken to have seen only the value after the reset. So whether an [edge](../edges-of-a-pair.md) moved depended on each counter's values.

## The fix

A reset bounds no step that rises. Both counts are now 0. `TestAllCountersOfATargetHaveTheSameEdgesThoughItRestarts` and `TestAShareOfAPairsRatesIsNoMoreThanAllThoughTheTargetRestarts` failed without it.

## What no design can mend

One half scrapes for the last time at 300 s and has 1,000,000. The other scrapes for the first time at 302 s and has 900,000. That may be a reset and a large rise. The same points come from a counter that each half keeps for itself, or from a burst and a second clock that is 3 s ahead. In those two histories, a reset would be a false rise by the counter's whole value.

So no edge is moved over such a fall, and only a window that is joined from both halves has it. The reset, and the rise from it until the second half's first scrape, are shown for up to two intervals less. A range of two intervals can miss them. This needs halves that do not overlap by even one scrape, and a reset in the seconds between them. `TestAResetThatNeitherHalfHasSeenIsShownForTwoIntervalsLessAtMost` asserts the limit.

Second reading: agreed. The three histories have the same points, and a false rise by a counter's whole value is the worse fault. The same reader went through the [oracles' exemptions](../edges-of-a-pair.md#how-it-was-attacked) as they are described: each leaves out only this limit, or what one server does too.
