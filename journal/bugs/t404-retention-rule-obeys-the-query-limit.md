# T404: a retention rule that matches more series than `max_query_series` is never carried out

Area: Storage, backups and imports

**This bug is open.**

## Known issue

A retention rule that matches more series than `max_query_series` is never carried out. It takes plain use.

## How it showed

An outside test of 1a1dfa2e found it. Shown: 3 of 3 runs on real processes, one of them with `--defaults`; the control, with fewer series, passed 2 of 2.

1. A tenant has had 300,000 new series of `debug_requests` each day for a week. That is far within `max_series`.
2. The team sets the manual's own example: `{match: '{__name__=~"debug_.*"}', hours: 24}`. That gets 200.

Expected: the old points go, as they do within seconds in the control.

Got: none goes. A point of eight days ago is still served. Each attempt fails with `query over the limit max_query_series: it selects more than 2000000 series`.

Only the node's log says so. `tidemark status` exits 0 and the tenant has no alert. The rule cannot catch up, since the series that it has not deleted count again next time. So it fails for the very metrics that are worth cutting, as after a burst of 3 million series.

That is the tester's script --defaults`. Without the flag it is smaller: the team has lowered its own `max_query_series` to 10,000, and has 14,000 series.

## The cause, as the tester gave it

I am sure of it, from the log. `isDue` in internal/ruler/retention/retention.go asks `Engine.Series` whether any old point exists. It passes `Limit: 1`, but the engine still counts every match against the tenant's limits. An error counts as "not due".

## The same mistake elsewhere, and a fix that would end its whole kind

`tidemark delete` without `--yes` fails on the same limit, in one run with 2.5 million series, though it asks for 21. `export` has it too (T406). Tidemark's own upkeep should not pass through a tenant's query limits. Stop the search at the first match, or take "too many" for "due". Tell the tenant of a rule that keeps failing.

## What has been tried

No fix has been tried yet.

## The test

`TestARetentionRuleDeletesMoreSeriesThanAQueryMayRead` in `test/cluster` shows it.
