# T622: a pair shows one half's failed scrape beside the other's `up` of 1, and pages as neither would

Area: Queries, the UI and the commands

## How it showed

An outside test of clients and connectors found it. Shown: 3 of 3 runs on real processes; the control, with no failed scrape, passed 1 of 1.

One half of a real pair fails to scrape a target for 30 s, and the other misses nothing. All that time Tidemark gives the target `up` 1, its usual series, and `scrape_samples_scraped` 0. The whole half has 2.

`scrape_samples_scraped == 0 and up == 1`, which finds an empty exporter, pages. On either Prometheus it is never true.

## The cause

`Pair.outcome` knew a failed scrape only by a stale marker, or by a 0 in `up` itself. Prometheus also writes `scrape_samples_scraped`, `scrape_duration_seconds` and others for a failed scrape. Those looked live, so the preferred half's were shown.

The broken rule: a pair answers as one of its servers would, for all of a target's series together.

## The fix

`pair/reports.go` names these series the scrape's *reports*. Each learns from the same half's `up` at the same timestamp whether its scrape failed, and then gives way as a 0 of `up` does: in selectors, in windows, and in early passes.

A node may not hold that `up`, and a read across a resharding does not fetch it. A size of 0 then counts as a failure by itself, and a node's durations go by the sizes that it holds. A duration with none of those is a case of [T730](t730-a-change-of-label-without-witnesses.md).

We first meant to go by zeros alone. That says nothing of a duration, and a target that really is empty would have waited for a dead half.

It costs one search, and a read of `up`, for each duration that a pair has sent, and for each size that has a 0. An outside test of the fixes measured that once: `max(scrape_duration_seconds)` over 5,000 paired targets went from about 11 ms to 75 ms.

## The tests

`TestAPairShowsTheReportOfTheScrapeWhoseUpItShows`, `TestAPairShowsTheReportsOfATargetThatIsDownOrEmpty` and `TestOnlyTheReportsOfAFailedScrapeWaitForTheLateHalf`.
