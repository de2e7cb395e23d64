# Q45: a pair's `rate` could begin at a point that the merge had left out, and leap

Area: Checking the fixes

## How it showed

We found it by attacking the fix of [Q40](q40-a-pair-stretches-a-burst.md), whose author had seen a few rates rise with it and not traced them. Let each half keep a counter of its own, as when it scrapes itself. The preferred half misses its scrape at 315 s, and the other's last is at 308 s. The merge leaves that point out, so the series has one counter throughout, and its rate is 1 in cluster version 6. In version 7 it reached 39,405, which is a false page. Of 20,000 random histories with such counters, 11 had a highest rate over 2.2 times that of version 6.

## The cause

The preferred half's point at 330 s was a junction, because the point before it was another half's and over an interval earlier. Nothing asked whether the merge shows that point. A window that began just after it was then led in by it.

## The fix

Such a late change is a junction only if the merge shows the point before it.

We first left out only the junctions after a point that is lower than the preferred half's last. That left one of the 20,000, in which the point was left out because its half had the same gap.

## The tests

`TestAPairsRateIsNotLedInByAPointThatTheMergeLeftOut` in `internal/query` has both cases. It failed without the fix. Of 30,000 random histories, none now has a highest rate over two or four intervals that is 1.5 times that of version 6. Over eight intervals 20 have. Those that we traced leap in version 6 too, twice, and a window that is led in holds both leaps.

## Two leaps in one window

That is no bug of its own. Both leaps are among the merged points, so every version shows each of them, and a range that is an interval longer holds both in version 6 too. The same points come from a single counter with two bursts and a reset between them, for which it is right to count both. So it is the [exception for counters that jump](../exceptions-for-answers.md), which are two series and need a label that tells them apart.

## What it cost

Nothing that we could see. In 3,000 rolling restarts with wrong clocks, a rate over two intervals still has no hole.

## How it was attacked

We ran the test of ranges and reshardings with twenty times its series, since the point before a junction can lie before the range. A second reader read the fix and found no fault. They made no histories with a counter for each half.

Another made 2,000, with true and wrong clocks and missed scrapes, to check the section on two leaps. Over two, four and eight intervals, no rate had a leap that the merged points lack in its window and the 1.6 intervals before it. So that section holds. Such a leap is still a wrong answer for the two counters, but one that no rule for merging can tell from a burst.
