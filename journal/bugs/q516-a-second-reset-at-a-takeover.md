# Q516: a wrong clock gave a small counter a false reset at a takeover

Area: Checking the fixes

[The edges of a pair's windows](../edges-of-a-pair.md) caused it, and no release had it.

## How it showed

A target had restarted 20 s before a takeover, and the clocks were 1.3 s apart. `rate` over 30 s read 14.8 for a true 10, and `resets` counted a second reset.

## The cause

The clocks swapped two close points, so the counter fell a little. That was taken for a reset and a rise to the lower value. Such a step was allowed if it was no larger than the half's own steps, as it is while a counter is small.

## The fix

A fall between two halves is shown only if a half that scraped on both sides has fallen too, and from no higher a value. `TestARateSeesNoSecondResetThoughClocksDiffer` failed without that.
