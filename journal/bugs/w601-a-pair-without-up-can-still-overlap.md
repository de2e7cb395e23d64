# W601: without `up`, a pair can still show a series beside its successor

Area: Queries, the UI and the commands

Harm: Wrong answers

Cause: HA pairs

**This bug is open.** It is what [the digest of siblings](../siblings-by-their-times.md) has left of [T730](t730-a-change-of-label-without-witnesses.md)'s double counts.

## Known issue

Where a pair's target has no readable `up`, a change of label can count twice for an interval or two: in a rule, if the metric has over about 14,000 series there or a lost block held `up`, and in any answer, if the target stamps its points and `track_timestamps_staleness` is on. In the first case a query's answer says so. Give such alerts a `for` of two intervals.

## The cause

A rule goes on without the witnesses, since failing it would lose its pages. A stamped series has none but `up`: its successor's first point and its own marker have different times, so nothing links them, and the marker looks like a failed scrape.

## The test

`TestWithoutUpAStampedSeriesStandsBesideItsSuccessorNoLongerThanOnOneServer` in `internal/query` is marked as expected to fail. The rule's case has no test.
