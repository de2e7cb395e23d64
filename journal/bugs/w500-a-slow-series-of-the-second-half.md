# W500: a slow series of one half is hidden until its next point

Area: Queries, the UI and the commands

**This bug is fixed.** It gave wrong answers, and could lose a page.

## How it showed

One server of an HA pair sent a series with the `job` and `instance` of a target of both, but less often, as a recording rule may. If that was the less preferred server, or one that had stopped scraping the target, a query that saw just one of its points did not show it.
A graph that reached the next point showed both, unless it was refreshed from the cache. It was found by comparing [standing panels](../standing-panels.md) of pairs with full reads.

## The causes

A series that begins in the half that does not [speak for its target](../one-half-speaks-for-a-target.md) waits until the other has scraped.

1. It was then shown from its next point, which for a slow series is minutes away.
2. A slow series was spared the wait. But it was told by all the gaps that the query had read, also those after the step, and one point has no gap.
3. A point after its half's last `up` was taken for a scrape whose `up` was on its way, however long after. Once that half scraped again, it was not.

So a step depended on later points, which breaks what the results cache rests on.

## The fix

A point that has waited is shown from the scrape at which the wait ends. A slow series waits like any other. A point is taken for a scrape only within an interval and a half of the last.

Our first version let such a point last five minutes from when it was shown. The oracle failed: a step after its own five minutes does not select the series. The third cause showed in one of 60 seeds after that, and then all 60 passed.

## What is left

Every point of a series with gaps of over five minutes is a beginning, and witnesses are searched for each quarter of an hour. A month's graph would take 2,880 searches for each target. So a read of more than 48 points of a slow series still does not wait,
and shows each point at its own time. [The guarantees](../../docs/guarantees.md) say so.

A series that begins in a half's last scrape before an outage, and that the speaking half never has, is not shown. That is the open bug [W2150](w2150-a-series-of-a-halfs-last-scrape.md). If that scrape's `up` was lost, it [used to appear once the half returned](w601-a-pair-without-up-can-still-overlap.md#two-neighbours).

## The tests

`TestASlowSeriesOfEitherHalfIsShownWithinTwoScrapesAndStaysSo`, `TestALaterScrapeOfAHalfChangesNoEarlierStep` and `TestStandingScansOfPairsGiveTheBitsOfAFullRead` in `internal/query`.
