# T832: a burst falls between two anchored windows at a takeover

Area: Queries, the UI and the commands

## How it showed

An outside test of the fix of [T345](t345-an-anchored-rate-of-a-pair-is-short.md) found it. A counter rose by 100 between a dead half's last scrape and the other's next, and by 100 again in the next minute. Adjoining windows of `increase(errors[1m] anchored)` showed 0, 0, 100, 0.

## The cause

Each window is one half's. The time between the halves' scrapes, the *seam*, was added only if its step was larger than any in the window, since always adding it would make a steady rate jump. And a seam that both windows had was never left out.

The broken rule: adjoining anchored windows count each burst once.

## The fix

Both windows take the point of the preferred half at their common edge, if that half is running there and the seam has a burst. That may now narrow a window as well as widen it. A burst is over twice the lower quartile of the window's steps. A seam with an ordinary step is left as it is, so the sum of a steady counter's windows is still off by under one step at a takeover, and each window is one server's.

## The tests

`TestNeitherOfTwoEqualBurstsFallsBetweenAnchoredRanges`, and `TestAdjoiningAnchoredRangesCountEachBurstOnce`, which has 285 histories in which a half goes and returns, and 60 places for the edges.
