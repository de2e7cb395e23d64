# Q3: after a resharding, rules that had worked failed for as long as their windows

**Part of this bug is [open](#what-is-still-open).**

## How it showed

With `--memory 1GiB`, a rule with `sum(increase(x[1d]))` over 3,000 series paged. After a resharding it was set aside for `memory` and missed its page, and would have failed for a day. A rule over 300 series failed a `max_query_series` of 1,000.

## The cause

A window that holds a resharding has its points in two partitions, so the coordinator fetches and joins them. It fetched those of all series at once, where the nodes need only one series at a time. And each series was counted in both partitions, and again for that fetch.

## The fix

The coordinator fetches these points in slices of the series, by a hash of their IDs. It evaluates a slice, keeps the result as that of one more node, and gives the memory back. The first width is guessed from the points that the nodes have just read, and is halved whenever memory is refused. Native histograms take this way too. They used to fall back to Prometheus's engine, which needs all points at once.

The slices are not counted against the limits, since the first scan has been. For that scan, the nodes say how many series they found outside the partition that has them at the end of the range. The limit applies to the others, which are all distinct.

Multiplying the limit by the number of spans would have been shorter, but would have doubled it for good. Joining partial results of each function, such as the two halves of an `increase`, would avoid moving raw points. It needs a rule for every function, and has none for quantiles.

## The tests

`TestARuleAtItsLimitsIsEvaluatedAfterAResharding`, `TestARuleWithALongWindowIsEvaluatedAfterAResharding` and `TestARuleOverNativeHistogramsIsEvaluatedAfterAResharding` in `internal/query` each failed without the fix, with the limit's error. They also compare the values before and after.

`TestARuleWithALongWindowStillPagesAfterAResharding` in `test/cluster` is the first case, on a real node. It now pages.

## What it cost

Two fields in a scan's request, used from cluster version 3 on, and one in its reply. A query with such a window takes one more round trip for each slice, and each slice searches the index again. Series that ended before the resharding can exceed `max_query_series`, by up to the limit for each span.

The points of these windows still all travel to one node, raw. That is slower than before the resharding, so a query that was close to `max_query_seconds` can still exceed it.

## What failed first

The check for lagging series sets the count of series aside while it runs. Our first version forgot to do the same with the count of moved ones, which we saw on rereading it.

## What is still open

A query that needed most of `max_query_seconds` can exceed it while its window holds the resharding. `TestAQueryThatTakesMostOfItsTimeIsAnsweredAfterAResharding` in `internal/query` shows that. Leaving the slices out of the limit would let a query run without bound, and joining partial results on the nodes has not been tried.

## How it was attacked

We set both limits to exactly what the rule needs without a resharding, checked that one more series is still refused, and tried functions that Prometheus's engine evaluates. The random comparisons with that engine, which include reshardings, still pass.

A second reader ran the first case again, and it passed. Sixteen rules at once, on nodes with 16 MiB for queries, all gave the same value as without a resharding, in about eight times as long. Of sixteen such dashboard queries over pairs, six were refused for memory, with an error, where none was without a resharding. The limit on time is still open.
