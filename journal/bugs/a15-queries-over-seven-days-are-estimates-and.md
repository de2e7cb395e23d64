# A15: queries over seven days are estimates, and yet say that they are complete

Area: Queries, the UI and the commands

Harm: Wrong answers

Cause: Unmarked answers

**This bug is open.** It was taken for a limit without a fix, but [there is a way](#a-way-to-fix-it).

## Known issue

Lists of label names and values may include a series that has samples on both sides of the range and none in it, as in Prometheus. `/api/v1/series` is exact.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: give a warning, or estimate only what would be refused.

## What has been done

An estimate now has its entry in `warnings` too, which is what programs read. It stays in `infos` for those that follow the manual of 0.3.0. `TestAnEstimateThatMissesAnOutageDoesNotPassForExact` shows that.

Answers are now exact unless the request has `resolution=estimate` or the tenant `estimate_long_queries`. A week's peak had been 0.99 for 2.5. That default [was tried before](q18-long-dashboards-were-refused.md), and undone because it
refused dashboards of a month with no way out for a stock client. The tenant's setting is that way out, and the 422 names it. The coordinator simply forbids downsampled points to a scan that would estimate, so nodes of 0.4.0 need no new field.

An exact listing must read a point of each series that it names, which has not been tried.

## The test

`TestAListingNamesNoSeriesWithoutAPointInItsRange` is marked as expected to fail.

## Whether it has a fix

Second reader, 2027-01-10. **The verdict stands,** for listings, as Prometheus's own behaviour. A real Prometheus 3.16.0 was given a series with one point 30 minutes old and one current. For the range from 20 to 10 minutes ago, a query found no point, and both `/api/v1/series` and the values of `__name__` named it.

There are no two histories here: reading a point of each series would give an exact list, at the cost of a query. But this is Prometheus's API, whose listings go by chunks. A query such as `count_over_time` gives the exact answer.

## A way to fix it

An outside review of f5a61808 overturned that verdict.

The verdict itself admits that there are no two histories. The review would have `/api/v1/series` read a sample of each series, and let the lists of labels stay. It turned out that `/api/v1/series` already does, which `TestAListOfSeriesHasOnlyThoseWithAPointInItsRange` now shows. This page and the manual had been wrong about it.

So only the lists of labels are left. They go by the indexes, and [leave most series alone](../label-listings.md). An exact one would have to select every series of the range and read a chunk for each value, from the bucket if the range is old.
