# T829: an anchored range took a half that lacked its anchor

Area: Queries, the UI and the commands

## How it showed

In an outside test of the fix of [T345](t345-an-anchored-rate-of-a-pair-is-short.md), both halves scraped every two minutes, and one was always whole. `increase(x[4m])` was 240, but fell to 120 with `anchored`, and to 160 with `smoothed`.

## The cause

After a gap of more than the lookback, a half has no anchor. The range was widened to the other half's. The first half had a point within an interval of that, and so passed for whole.

The broken rule: a half that lacks an anchor has missed a scrape of the window.

## The fix

`Pair.betweenAnchors` widens that side by one more scrape, within the lookback, which shows the gap. Other windows are as before.

## The test

`TestAnAnchoredRangeTakesNoHalfThatLacksAnAnchor` has both modifiers, two intervals, and gaps of 1 to 12 scrapes in each half.
