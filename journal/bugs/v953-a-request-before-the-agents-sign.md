# V953: a sum doubles for one flush as an Agent begins to add other tags

Area: Queries, the UI and the commands

**This bug is fixed.** It gave wrong answers, though it was listed under false pages.

## How it showed

When a Datadog Agent with `expected_tags_duration` first adds a set of tags, and cuts that flush into several requests, sums can count some of its gauges twice for that flush.

## The cause

[The host is stamped](t1480-the-end-of-expected-tags-doubled-a-sum.md#the-second-fix) by the request that has `datadog.agent.running`. A request that comes before that one renames its series and ends none. The next flush ends them.
It showed in 8 of 12 simulated Agents that sent two requests a flush, and in none of 12 that sent one.

## The fix

The request with the sign now [ends series by what is stored](../ending-by-what-is-stored.md), and so for the whole flush. The test is `TestARequestBeforeTheAgentsOwnSeriesDoublesNoSumAtAChangeOfTags` in `test/cluster`.
