# W48: series that were left out blinded the alerts of others for their whole range

Area: Rules and the pager

## How it showed

We found it by attacking [W39's fix](w39-a-long-range-sees-an-old-hole.md). A tenant was far over `max_series` for twelve minutes, and one new host's recorded series was left out. Over an hour later another host, which had every point, breached `avg_over_time(each[2h]) > 3`. It never paged. With a range of 30 days it would have been blind for a month, where it had been for an hour before that fix.

## The cause

A gap names a metric and no series, and an average can be moved either way by missing points.

## The fix

The series themselves show whether they were left out. One that has a point in each window of the gap lacks nothing. If each of a rule's alerts depends only on series with its own labels, those of such series fire and resolve as usual.

## The tests

`TestSeriesThatWereLeftOutHoldNoAlertOfAnotherForItsWholeRange` in `ruler` is the first case, and failed before. It also demands that neither the host which was left out nor a sum over both pages.

## What it cost

The rule's queries also count the points in the gap. The first hour is as it was. Totals stay held for their range, and so do the readers of a recorder that may read other rules or has since moved, which is [W43](w43-a-breach-ends-while-a-range-covers-a-hole.md).

## What failed first

Nothing.

## How it was attacked

A second reader undid it, and its test failed. With 3, 40 and 300 rules that record one metric, the whole series paged on time. A longer interval, and a very long selector, showed [W52](w52-counting-a-series-points-goes-wrong.md).
