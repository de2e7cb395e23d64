# Q19: with three senders or more, a series had a gap that one of them did not have

**Part of this bug is [open](#what-is-still-open).**

## How it showed

A second reader of [Q8](bug-q8-pair-depends-on-the-range.md) let one sender miss nothing, and up to 19 others come and go, with true clocks. In 1,500 histories of 200 scrapes at an interval of 15 s, the merge left a gap of over an interval in 3 with three senders, and in 46 with twenty. A `rate` over two intervals has a hole there, which can resolve a firing alert. The merge before that fix did so in 136 and 305.

## The cause

A point could be kept out by one that was not shown itself. Let the first sender stop at 0 s and the second at 9 s, while the third goes on with 5 s and 20 s. The point at 9 s was left out, as the same scrape as the one at 0 s, since its own sender has the same gap. The one at 5 s was left out as the same scrape as that at 9 s.

## The fix

A point at the edge of a gap is also shown if any other half goes on into that gap. This looks no further than one and a half intervals, so the answer still does not depend on the range. Two halves are merged as before.

## The tests

`TestManyHalvesHaveNoGapThatOneOfThemLacks` in `internal/shard/pair` failed without the fix. The first case now has no such gap with 3, 4, 6 or 20 senders.

## What it cost

Such a change of sender adds a point, as [any other does](bug-q17-flaky-half-counts-extra.md). The most points that a history of 200 scrapes had went from 208 to 213. With clocks that differ, the gaps of [Q7](bug-q7-pair-looks-like-a-reset.md#what-is-still-open) remain.

## What failed first

Nothing.

## What is still open

With an interval of over ten minutes, three senders can still leave such a gap, as in 11 of 150 histories at a quarter of an hour. `TestManySlowHalvesHaveNoGapThatOneOfThemLacks` shows it. One and a half such intervals can reach past the margin that a reader takes, so the fix does not apply there. We tried no other.

## How it was attacked

No second reader has attacked it yet.
