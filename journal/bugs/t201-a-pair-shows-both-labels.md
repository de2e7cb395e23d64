# T201: when a label changed, a healthy pair showed the old series beside the new

Area: Queries, the UI and the commands

## How it showed

In an outside test of answers, two halves scraped every 15 s, 7 s apart, while `db_role{role="standby"}` became `db_role{role="primary"}`. Neither server ever had both. For 7 s Tidemark did, so a half-hour panel with a join failed with 422, `count by (instance) (db_role) > 1` paged, and a recording rule lost a window.

## The cause

Halves were chosen for each series apart. The first half's stale marker was taken for a failed scrape, while its first point of the new series was shown.

The broken rule: a pair answers as one of its servers would, for all of a target's series together.

## The fix

[One half speaks for a target](../one-half-speaks-for-a-target.md), and series begin and end when it says so. That page has the options, and the cost in speed. A series that only the other half has appears up to two intervals later than before, and so does a page about it. No format has changed. [T730](t730-a-change-of-label-without-witnesses.md) is what is left.

The fix caused two regressions, both fixed: a lost page ([T824](t824-a-dead-half-hides-the-others-series.md)) and slow panels ([T830](t830-a-replica-label-slows-panels.md)).

## The second reader's verdict

This fix and that of T345 added limits to the guarantees. An outside test of the fixes was their second reader, and agreed with one.

| Claimed limit | Verdict | Now |
|---|---|---|
| The halves see different values in two scrapes running | Agreed | A limit |
| An interval of over 135 s, a target's own timestamps, no `instance`, few series, or no `up` near a resharding | The evidence is stored, so these are bugs | Open, in T730 |
| An `anchored` range at a takeover, where a burst "is always shown" | A trade-off, and those words are false | Open, as [T832](t832-a-burst-falls-between-anchored-windows.md) |

## The tests

They are in `internal/query/pair_targets_test.go`, and play Prometheus servers with their stale markers. Each demands exactly one series for a target at every moment, so a gap fails as an overlap does.

- `TestAHealthyPairShowsOneSeriesWhileALabelChanges` has four intervals, wrong clocks, values that only one half sees, and targets without `up`.
- `TestAPairShowsOneSeriesWhileALabelChangesAsAHalfFails` has a half stop, fail or come back near the change.
- `TestAChangeThatOnlyTheOtherHalfReportsIsShownWithinTwoIntervals` is the other side of the wait.
- `TestARuleSeesAChangeOfLabelWhenALaterGraphDoes` and `TestAChangingTargetsGraphIsItsSteps` show that nothing looks ahead, or depends on the range.
