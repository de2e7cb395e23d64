# V953: a sum doubles for one flush as an Agent begins to add other tags

Area: Queries, the UI and the commands

Harm: False pages

**This bug is open.**

## Known issue

When a Datadog Agent with `expected_tags_duration` first adds a set of tags, and cuts that flush into several requests, sums can count some of its gauges twice for that flush. A `for` of one flush interval avoids a page.

## The cause

[The host is stamped](t1480-the-end-of-expected-tags-doubled-a-sum.md#the-second-fix) by the request that has `datadog.agent.running`. A request that comes before that one renames its series and ends none. The next flush ends them.
It showed in 8 of 12 simulated Agents that sent two requests a flush, and in none of 12 that sent one.

`TestARequestBeforeTheAgentsOwnSeriesDoublesNoSumAtAChangeOfTags` in `test/cluster` is marked as expected to fail.
