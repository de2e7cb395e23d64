# A12: uneven or late halves of a pair are mixed in one answer

Area: Queries, the UI and the commands

## What was wrong

While some of the preferred half's series are late, two series of one scrape come from different halves. And if a half's scrapes are over 2% uneven as the other returns, both halves' points can be counted for an interval.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: heuristics, with no proof offered and no test.

## What has been fixed

The false reset showed at once, with scrapes up to 2 s late and clocks 5 s apart. Uneven gaps pass for a target's own timestamps, of which a window has all. But a target's own stamps never make a counter fall. So `isStampedWindow` now denies them if the halves have no time in common, and the counter falls only between halves. `TestAnUnevenHalfShowsNoResetAsTheOtherReturns` shows that. A graph of stamped points without a common time is now chosen step by step.

## Two histories

An uneven half has points until 900 s, and the other's first is at 904 s. In one history the target has stamped that, and it is a measurement which must count. In the other it is the same scrape again. Until the next points come, the series' own points are alike.

That does not cover the late half. For it, a series would have to learn that another of its target is missing from the preferred half, though it is whole itself. That means reading each target's other series in every query, and has not been tried.

## The second reader's verdict

An outside test of the fixes to pairs and SDK gaps read the histories. They cover only the uneven half. And they are alike only without `up`, since a server's stamp equals the timestamp of its half's `up`, and a target's does not. So a fix that reads `up` is possible, and has not been tried.

## What fixed it

A rule that looks beyond the watermark [passes over a late half](../a-targets-half.md#a-half-that-is-partly-late) for all the series that it reads. And a series beside a half that has just returned learns from `up` that the halves have stamped its points.

Points that a half never delivers, or delivers behind the watermark, still give way to the other half's, series by series. That is a [limit](../../docs/guarantees.md#limits-of-a-pair).

## The tests

`TestARuleReadsTwoSeriesOfOneScrapeFromOneHalfThoughThatIsPartlyLate` [replaces the marked test](../changed-tests/a-partly-late-half.md). The uneven half is a history of `TestAllSeriesOfATargetAnswerAsOneWholeHalf`.
