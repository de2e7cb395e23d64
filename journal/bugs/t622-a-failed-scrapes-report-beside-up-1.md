# T622: a pair shows one half's failed scrape beside the other's `up` of 1, and pages as neither would

Area: Queries, the UI and the commands

Harm: False pages

**This bug is open.**

## Known issue

A pair shows one half's failed scrape beside the other's `up` of 1, and pages as neither would. It takes an ordinary fault: the preferred half cannot reach a target.

## How it showed

An outside test of clients and connectors found it. Shown: 3 of 3 runs on real processes; the control, with no failed scrape, passed 1 of 1.

One half of a real pair fails to scrape a target for 30 s, and the other misses nothing. All that time Tidemark gives the target `up` 1, its usual series, and `scrape_samples_scraped` 0. The whole half has 2.

`scrape_samples_scraped == 0 and up == 1`, which finds an empty exporter, pages. On either Prometheus it is never true.

## The cause, as the tester gave it

By reading. `Pair.outcome` in internal/shard/pair/instants.go knows a failed scrape only by a stale marker, or by a 0 in `up` itself. Prometheus also writes `scrape_samples_scraped`, `scrape_samples_post_metric_relabeling`, `scrape_series_added` and `scrape_duration_seconds` for a failed scrape. Those look live, so the preferred half's are shown.

## The same mistake elsewhere, and a fix that would end its whole kind

A half whose scrapes time out should show the timeout as `scrape_duration_seconds` (not run). It is T201's kind, but lasts as long as the fault, and a fix of stale markers alone would leave it. Choose one half for all of a target's series by its `up`.

## What has been tried

No fix has been tried yet.

## The test

`TestAPairShowsTheReportOfTheScrapeWhoseUpItShows` in `internal/query` shows it.
