# T404: a retention rule that matches more series than `max_query_series` is never carried out

Area: Storage, backups and imports

## How it showed

An outside test of 1a1dfa2e found it. Shown: 3 of 3 runs on real processes, one of them with `--defaults`; the control, with fewer series, passed 2 of 2.

1. A tenant has had 300,000 new series of `debug_requests` each day for a week. That is far within `max_series`.
2. The team sets the manual's own example: `{match: '{__name__=~"debug_.*"}', hours: 24}`. That gets 200.

Expected: the old points go, as they do within seconds in the control.

Got: none goes. A point of eight days ago is still served. Each attempt fails with `query over the limit max_query_series: it selects more than 2000000 series`.

Only the node's log says so. `tidemark status` exits 0 and the tenant has no alert. The rule cannot catch up, since the series that it has not deleted count again next time. So it fails for the very metrics that are worth cutting, as after a burst of 3 million series.

That is the tester's script --defaults`. Without the flag it is smaller: the team has lowered its own `max_query_series` to 10,000, and has 14,000 series.

## The cause

`isDue` asks whether any old point exists. The engine counted every match against the tenant's `max_query_series`, and an error counted as "not due".

The rule that was broken: the cluster's own upkeep does not pass through a tenant's limit on queries.

## The fix

That search is marked as `Upkeep`, which lifts the limit. Taking "too many" for "due" needs no change to the engine, but proves no old point, and a deletion each minute would rewrite files for nothing.

`tidemark delete` without `--yes` is a tenant's query, and keeps the limit. It now says that the series cannot be listed, and ends as any preview does.

## What it cost

64 bytes for each matching series, while the search runs. That comes out of the memory for queries, so a search that does not fit still fails, and only the node's log says so.

## The test

`TestARetentionRuleDeletesMoreSeriesThanAQueryMayRead` in `test/cluster`.
