# W52: counting the points in a gap made a false page, and kept back a real one

Area: Rules and the pager

## How it showed

We found it by attacking [W48's fix](w48-left-out-series-blind-others-for-a-whole-range.md). There were two ways.

1. A host was left out for the first part of a gap. Then its recorder's interval went from one minute to two. Nearly two hours later its alert on an average paged for the hole.
2. An alert on `max_over_time(each[2h]) > 50` with a very long selector failed in every window while its range covered a gap, and never paged. No gap can cause that breach.

## The cause

The windows in a gap are worked out from the present interval. As the range slid on, their number came to equal the points that the host had in the rest of the gap.
The query had one count for each rule that records the metric, which took it over the limit on a query's length.

## The fix

A whole series must also have exactly one point in the gap's last interval, where a faster recorder has left more. Each count is made once. If the query still fails, the rule is judged without the counts.

## The tests

In `ruler`, `TestASeriesThatWasLeftOutDoesNotSeemWholeOnceItsRecorderIsSlower` and `TestAnAlertThatAGapCannotHaveCausedPagesThoughItsPointsCannotBeCounted` are the two cases. Both failed before.

## What it cost

One more count, of a single point. After a change of its recorder's interval no series counts as whole, so its alerts are held as in [W43](w43-a-breach-ends-while-a-range-covers-a-hole.md).
One exception was left, which has been fixed since as [W53](w53-a-series-that-misses-the-end-of-a-gap.md): a series that also ended or paused within the gap's last interval. A gap now keeps its interval.

## What failed first

Nothing.

## How it was attacked

A second reader undid it, and both tests failed. They had the host end at three times near the gap's end, and pause there. One of those ends and the pause gave a false page, which is W53.
