# T345: with `anchored` or `smoothed`, a pair's rate lacked one interval

Area: Queries, the UI and the commands

## How it showed

In an outside test of clients, both halves of a healthy pair scraped a counter that rose by 1 a second, every 15 s. `increase(x[1m] anchored)` was 45, where one server gave 60, and `rate(x[1m] anchored) < 0.8` paged.

## The cause

`choosingHalves` replaced the engine's points by those of the range alone. These modifiers also need the point before the range, its *anchor*, and `smoothed` the one after it.

The broken rule: a pair's window is all that the selector reads, and one whole half answers for it.

## The fix

`Pair.AnchoredWindow` widens the range to the halves' anchors, within `plan.Margins`, and chooses a half that missed no scrape between those.

| Option | Why not |
|---|---|
| Widen by the whole lookback | A scrape that was missed four minutes earlier would count against a half. With one such miss in each, the window would be joined from both, and be off by the time between their scrapes. |
| Also move the edges, as for a plain `rate` | That relies on extrapolation, which these modifiers do without. |
| Take the points that an instant selector sees | Windows would meet exactly, but a takeover leaves a gap of up to two intervals, so a steady 60 would dip to 45 again. |
| One whole half, and nothing more | When two neighbouring windows are of different halves, the time between those halves' scrapes is in neither. `increase(errors[30s] anchored) > 0`, evaluated every 30 s, would miss an error in it. |
| **One whole half, and that seam if it holds a burst** | Chosen. A seam is added if it has a reset, or a larger step than any in the window. A steady rate is then one server's. A burst beside one as large can still be lost, which is [T832](t832-a-burst-falls-between-anchored-windows.md). |

The first three were reasoned through, and the last two run. The cost is that a sum of anchored windows across a takeover can be off by the seam, which is at most the window's largest step too little, or a burst counted twice.

## The tests

`TestEveryFunctionAndModifierGivesAPairTheAnswerOfOneServer` compares a healthy pair with Prometheus's engine on one half, for all that [the parser takes](t344-anchored-deltas-count-several-times.md#the-test). `TestAnAnchoredRangeTakesTheHalfThatIsWholeBetweenItsAnchors` has missed scrapes and outages, and `TestNoBurstFallsBetweenTwoAnchoredRangesAtATakeover` a burst at each second around a takeover.
