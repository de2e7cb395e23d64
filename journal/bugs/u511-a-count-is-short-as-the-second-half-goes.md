# U511: a pair's count is one short as its second half goes away

Area: Queries, the UI and the commands

Harm: Wrong answers

**This bug is open in part.** The fix of [T628](t628-a-healthy-pair-counts-twice-near-a-new-interval.md) brought it, and the last release does not have it.

## Known issue

If one half of a pair stops just as the other returns, `count_over_time` and its like lack one scrape for up to an interval and a half. They lack it for half an interval if both halves have been away in the range, and the one that stops has been scraping unevenly.

## The cause

Halves are joined only on proof of a missed scrape. A half that has sent one point after a long gap may have got a longer `scrape_interval`, which the other is then getting too. And a busy half may only be late.

## What has been fixed

It showed in every rolling restart. Now a punctual half that is overdue gives way at once to one that has been away and is back at its pace. `TestACountStaysWholeAsTheSecondHalfRestarts` shows that, and [the design's page](../a-targets-half.md#an-outside-test) has the numbers.

## The test

`TestACountStaysWholeAsOneHalfGoesJustAsTheOtherReturns` is marked as expected to fail.
