# A15: queries over seven days are estimates, and yet say that they are complete

Area: Queries, the UI and the commands

Harm: Wrong answers

**This bug is open** in part.

## Known issue

Listings may name series with no point in the range, and queries over seven days or more are estimates by default. An estimate has a warning, and `resolution=raw` gives the exact answer.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: give a warning, or estimate only what would be refused.

## What has been done

An estimate now has its entry in `warnings` too, which is what programs read. It stays in `infos` for those that follow the manual of 0.3.0. `TestAnEstimateThatMissesAnOutageDoesNotPassForExact` shows that.

That makes no answer exact. [Exact answers by default](q18-long-dashboards-were-refused.md) were tried, and refused dashboards of a month. An exact listing must read a point of each series that it names, which has not been tried.

## The test

`TestAListingNamesNoSeriesWithoutAPointInItsRange` is marked as expected to fail.
