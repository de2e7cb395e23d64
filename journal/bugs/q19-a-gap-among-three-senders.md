# Q19: with three senders or more, a series had a gap that one of them did not have

Area: Queries, the UI and the commands

## How it showed

A second reader of [Q8](q8-pair-depends-on-the-range.md) let one sender miss nothing, and up to 19 others come and go, with true clocks. In 1,500 histories of 200 scrapes at an interval of 15 s, the merge left a gap of over an interval in 3 with three senders, and in 46 with twenty. A `rate` over two intervals has a hole there, which can resolve a firing alert. The merge before that fix did so in 136 and 305.

## The cause

A point could be kept out by one that was not shown itself. Let the first sender stop at 0 s and the second at 9 s, while the third goes on with 5 s and 20 s. The point at 9 s was left out, as the same scrape as the one at 0 s, since its own sender has the same gap. The one at 5 s was left out as the same scrape as that at 9 s.

## The fix

A point at the edge of a gap is also shown if any other half goes on into that gap. This looks no further than one and a half intervals, so the answer still does not depend on the range. With an interval of over ten minutes it goes by the stored points within 31 minutes, which is enough, since the scrape that is kept out is less than an interval away.

A second cause showed from five minutes on. The point at the edge was taken for a burst, because neither it nor its neighbour had another point on its far side to show the usual slope. The slope of its own half is now used then, with two halves as well.

A third was rarer still. Two halves that both miss scrapes show a multiple of the true interval, by which two scrapes are one. A third half that shows a fraction of it now corrects that.

## The tests

`TestManyHalvesHaveNoGapThatOneOfThemLacks` in `internal/shard/pair` failed without the fix. The first case now has no such gap with 3, 4, 6 or 20 senders. `TestManySlowHalvesHaveNoGapThatOneOfThemLacks` was marked as failing at a quarter of an hour, and now passes at five intervals from five minutes to an hour. `TestHalvesThatMissScrapesDoNotHideThoseOfAThird` failed without the last part.

## What it cost

Such a change of sender adds a point, as [any other does](q17-flaky-half-counts-extra.md). The most points that a history of 200 scrapes had went from 208 to 213. With clocks that differ, the gaps of [Q7](q7-pair-looks-like-a-reset.md#the-hole-that-this-left) remain. In one run of each test, the last part made a merge of many senders a third slower, and that of 200 at once twice as slow.

## What failed first

The first fix left out intervals of over ten minutes. Taking those in still left a gap in up to 5 of 1,000 histories, from the second cause. With that mended the test passed, but other seeds found 5 gaps in 105,000 histories, from the third.

## How it was attacked

A second reader ran 1,000 histories of three to eight senders at each of nine intervals from 15 s to an hour. The first fix held at 15 s, but not at five and ten minutes, where it was thought to. They wrote the later parts, after which none of those 105,000 has a gap. That is a search, and no proof. Another reader saw the test of the last part fail without it, and [compared the merge with that of `16d2cac`](q27-a-flaky-half-was-taken-for-a-slow-one.md#the-tests) for three senders too, at intervals from 5 s to two minutes. Far more histories had lost a gap or an extra point than had gained one. But it is not better in each: some had a few more moments without a rate at the newest end, or with `up` at 0, or paged later. They traced those at 30 s. Where one sender missed nothing, each of the 14 missing rates was there when read 15 s later, as a rule does. In the other cases that they read, two senders had failed the same scrape, and a third that had just come back was taken to repeat it, so its success showed a scrape later. The later pages were not traced.
