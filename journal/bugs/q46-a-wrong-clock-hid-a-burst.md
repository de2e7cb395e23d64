# Q46: a pair with a wrong clock could show a burst too briefly, or never

Area: Checking the fixes

## How it showed

We found it by attacking the fix of [Q40](q40-a-pair-stretches-a-burst.md), whose test of bursts has true clocks. We put 12,000 bursts near the changes of half in random rolling restarts, at an interval of 15 s and with clocks up to half an interval apart. In cluster version 7, `increase` over 30 s never showed 10 of them, and showed 52 more for less than one server's 15 s. Version 6 showed each for some time. That is a page that never comes.

## The cause

A window goes by one half's own points if they reach as far as the merged ones, and that was judged by their times alone. A half whose clock is ahead can have a later point from before the burst. It then hid the burst until its next scrape, and the other half hid it from then on.

## The fix

For `rate` and `increase`, the half's points must reach as far by their values too. Its first must be no higher than the first merged point, and its last no lower than the last. Otherwise the window goes by the merged points.

## The tests

`TestAPairShowsABurstForLongEnoughThoughItsClocksDiffer` in `internal/query` failed without the fix, with 8 s. With this fix and that of [Q48](q48-a-burst-between-two-close-scrapes.md), each of the 12,000 bursts is shown for at least as long as by one server, and none of them for longer than its window.

## What it cost

A few more windows have points of both halves at their ends, and so the error of [P32](p32-a-pairs-rate-dips.md). In 3,000 of those restarts, the highest rate of an even counter over two intervals went from 1.48 to 1.50.

## How it was attacked

In 15,000 histories with real resets and wrong clocks, no highest rate was 1.5 times that of version 6. A second reader found no burst that was never shown among 6,000 of their own, with clocks up to 7 s apart, but some that were [shown for too long](q50-a-fast-clock-showed-a-burst-twice.md).
