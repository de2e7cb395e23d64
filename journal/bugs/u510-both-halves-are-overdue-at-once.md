# U510: while both halves of a pair are overdue, its rate is the preferred half's alone

Area: Queries, the UI and the commands

The fix of [T628](t628-a-healthy-pair-counts-twice-near-a-new-interval.md) brought it, and the last release does not have it.

## What was wrong

When both halves of a pair miss a scrape at about one time, a rate over a short range dips as far as the preferred half's own, though the other half has a later point. So an alert can page falsely, or lose a page, as it would on that server alone.

## The cause

A longer `scrape_interval` begins with the same points, and there the rate must be one half's. [The design's page](../a-targets-half.md#an-outside-test) has the counts of pages, and three ways that failed.

## The fix

A half's gap is now a hole as soon as [the other has kept the pace](../a-pair-keeps-its-pace.md) after it began, so the rate reaches to the later point. `TestARateIsNoLowerThanTheFurthestHalfsWhileBothAreOverdue` passes unchanged, and so do the tests of T628.
