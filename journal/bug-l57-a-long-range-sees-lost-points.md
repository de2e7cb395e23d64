# L57: a range of over an hour pages for points that a recovery has lost

**This bug is open.** It is what the fix of [L55](bug-l55-a-recovery-leaves-short-answers.md) leaves of false pages.

## How it showed

A recovery lost a minute of one host's points. An alert that compared their number over two hours with another host's was withheld for an hour, and then paged.

## The cause

A range counts for an hour at most, so that no alert is held for long after a recovery.
By reading, two more cases show no gap, and so are not withheld: a series that is written less often than every two minutes, and one whose very first points were lost. Neither has a test.

## Why it is open

No fix was built. To withhold for the whole range would blind an alert over 30 days for a month, for each series that lost a point. The fix of [W39](bug-w39-a-long-range-sees-an-old-hole.md) does that for the hole in a recorded series, at the price of [W43](bug-w43-a-breach-ends-while-a-range-covers-a-hole.md).
Its bounds could be used here too, but they free few kinds of alert, and a recovery concerns all of a tenant's series at once.

## The tests

`TestARangeOfHoursDoesNotPageForPointsThatARecoveryHasLost` in `ruler` shows it, and is marked as expected to fail.

## How it was attacked

No second reader has attacked it yet.
