# T832: a burst falls between two anchored windows at a takeover

Area: Queries, the UI and the commands

Harm: Wrong answers

**This bug is open.** An outside test of the fix of [T345](t345-an-anchored-rate-of-a-pair-is-short.md) found it. A counter rose by 100 between a dead half's last scrape and the other's next, and by 100 again in the next minute. Adjoining windows of `increase(errors[1m] anchored)` showed 0, 0, 100, 0.

## Known issue

When one half of a pair takes over, adjoining `anchored` ranges can miss a burst between the two halves' scrapes, or count it twice. It is missed only if the window has another step that is as large. Leave out `anchored`, or use ranges that overlap by an interval.

## The cause

Each window is one half's. `isBurst` adds the time between the halves' scrapes only if its step is larger than any in the window, since always adding it would make a steady rate jump. That is a trade-off, and no limit: the points are stored. Comparing with the usual step has not been tried.

## The test

`TestNeitherOfTwoEqualBurstsFallsBetweenAnchoredRanges` is marked as expected to fail.
