# Q3: after a resharding, rules that had worked failed for as long as their windows

Area: Queries, the UI and the commands

## How it showed

With `--memory 1GiB`, a rule with `sum(increase(x[1d]))` over 3,000 series paged. After a resharding it was set aside for `memory` and missed its page, and would have failed for a day. A rule over 300 series failed a `max_query_series` of 1,000.

## The cause

A window that holds a resharding has its points in two partitions, so the coordinator fetches and joins them. It fetched those of all series at once, where the nodes need only one series at a time. And each series was counted in both partitions, and again for that fetch.

## The fix

The coordinator fetches these points in slices of the series, by a hash of their IDs. It evaluates a slice, keeps the result as that of one more node, and gives the memory back. The first width is guessed from the points that the nodes have just read, and is halved whenever memory is refused. Native histograms take this way too. They used to fall back to Prometheus's engine, which needs all points at once.

The slices are not counted against the limits, since the first scan has been. For that scan, the nodes say how many series they found outside the partition that has them at the end of the range. The limit applies to the others, which are all distinct.

The slices do not count towards `max_query_seconds` either. The first scan reads every point once, as it would without a resharding, and its time is held to the limit. The timer is stopped for the rest. All of a query may then take 16 times the limit, and a client's own `timeout` applies to all of it.

Dashboards of pairs were still refused for memory, for three reasons. The first guess left out the halves that are fetched around the resharding, which are an hour or more however short the window is. Any number of queries took their slices at once. And the first scan finds each series in two partitions, which doubles its memory. Now the guess includes the halves, two of a tenant's queries take large slices at a time on a node, and a query that is refused near a resharding tries again with fewer partitions at once, as rules already did.

Multiplying the limit by the number of spans would have been shorter, but would have doubled it for good. Joining partial results of each function, such as the two halves of an `increase`, would avoid moving raw points. It needs a rule for every function, and has none for quantiles.

## The tests

`TestARuleAtItsLimitsIsEvaluatedAfterAResharding`, `TestARuleWithALongWindowIsEvaluatedAfterAResharding` and `TestARuleOverNativeHistogramsIsEvaluatedAfterAResharding` in `internal/query` each failed without the fix, with the limit's error. They also compare the values before and after.

`TestARuleWithALongWindowStillPagesAfterAResharding` in `test/cluster` is the first case, on a real node. It now pages.

`TestAQueryThatTakesMostOfItsTimeIsAnsweredAfterAResharding` in `internal/query` was marked as failing, and now passes. `TestAReshardingLeavesAQueryItsLimitsOnTime` checks the bounds that remain. `TestADashboardOfPairsIsAnsweredAfterAResharding` asks 16 queries at once. It failed in every run without the fix, and passed 40 times with it.

## What it cost

Two fields in a scan's request, used from cluster version 3 on, and one in its reply. A query with such a window takes one more round trip for each slice, and each slice searches the index again. Series that ended before the resharding can exceed `max_query_series`, by up to the limit for each span.

The points of these windows still all travel to one node, raw, so such a query is several times slower than before the resharding, and may wait for the tenant's others. It fails if all that takes over 16 times `max_query_seconds`. The slowest that we have seen was eight times as long as without a resharding.

## What failed first

The check for lagging series sets the count of series aside while it runs. Our first version forgot to do the same with the count of moved ones, which we saw on rereading it.

With only the better guess and the queue, the dashboard of pairs still failed in six runs of six. We had blamed the slices, but the refusals were all in the first scan.

## How it was attacked

We set both limits to exactly what the rule needs without a resharding, checked that one more series is still refused, and tried functions that Prometheus's engine evaluates. The random comparisons with that engine, which include reshardings, still pass.

A second reader ran the first case again, and it passed. Sixteen rules at once, on nodes with 16 MiB for queries, all gave the same value as without a resharding, in about eight times as long. Of sixteen such dashboard queries over pairs, six were refused for memory, with an error, where none was without a resharding.

The fixes for time and for those refusals are newer. A second reader tried to get 16 times the limit, with a `max_query_seconds` of 1 and 10,000 steps whose windows of ten hours all held a resharding. Five expensive expressions, of both engines, were each stopped after a second, as they were without one. The first scan evaluates those steps too, and only then discards them. By reading, a slice that was narrowed while the node was short of memory stays narrow for the rest of its query, which can make that slow. They found no way for the queue to wait for itself.
