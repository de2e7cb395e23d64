# Q48: a burst between two close scrapes of a pair was shown for less than an interval

Area: Checking the fixes

## How it showed

We found it by running a test of [Q40](q40-a-pair-stretches-a-burst.md) with 400 histories in place of 12. The preferred half's last scrape is at 300 s, a counter rises at 302 s, and the other half's first scrape is at 303 s. `increase` over 30 s had the rise for 12 s, where one server has it for 15. So a rule that is evaluated every 15 s could miss it. Of 12,000 bursts near a change of half with true clocks, 71 were shown too briefly in cluster version 6, and 11 in version 7.

## The cause

The merge leaves the point at 303 s out, because `irate` would leap. So the rise is first shown at 318 s. It was last shown at 330 s, when the point at 300 s left the window and the other half's own points took over.

## The fix

A window does not go by a half whose first point is such a junction, and is higher than the scrape before the window. It is led in by that scrape instead, so the rise is shown until 333 s. This begins at cluster version 7.

At first that was only for ranges of up to 31 minutes, and a longer one still showed the rise for up to a quarter of an interval less than one server. The halves' own points reach only that far from a junction. But here the junction is at the window's beginning, so they are at hand. A longer window is now led in too, if it begins at a junction that the merge has left out, and spans less than one server's points.

## The tests

`TestAPairShowsABurstBetweenTwoCloseScrapesForAnInterval` in `internal/query` failed without the fix. None of the 12,000 bursts is now shown too briefly over two or four intervals, with true clocks or wrong ones, and none for longer than its window.

`TestAPairShowsABurstBetweenTwoCloseScrapesOverAnHourAsOneServerDoes` has a longer range, with a half that goes and one that comes. It failed without the second part.

## What it cost

For a moment, such a window has points of both halves at its ends, and so the error of [P32](p32-a-pairs-rate-dips.md) if their clocks differ.

If each half has a counter of its own, a long window that is led in can [hold one more leap](q45-a-rate-began-at-a-point-that-was-left-out.md#two-leaps-in-one-window). In 3 of 4,000 such histories the highest rate over an hour rose by a tenth or a fifth, and each had been over a hundred times the true one already.

## How it was attacked

A second reader put 6,000 bursts near changes of half with true clocks, and none was shown more briefly than by one server, over two, three, four or twelve intervals.

Another compared rates over an hour with and without the second part, in 12,000 random histories at intervals from 15 s to 10 minutes. They had true and wrong clocks, resets, bursts, `delta`, three halves, different intervals, staleness markers and outages of both halves. No series' highest or lowest value moved by over 0.5%, and no burst was shown for longer than the window. The exception was the cost above: with a counter for each half, 4 of 1,200 rose, by up to a third. A counter's NaN or infinity is shown for a little longer in a window that is led in, as a burst is. The nodes and the engine gave the same bits, and neither a resharding nor the query's range changed them.
