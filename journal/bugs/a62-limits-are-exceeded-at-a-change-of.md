# A62: limits are exceeded at a change of quota owner, by rules and by resharding

Area: Queries, the UI and the commands

**This bug is open.**

## Known issue

A tenant can [exceed its limits](../../docs/limits.md#how-exact-the-limits-are) when its quota owner changes. Rules and resharding can take it to twice `max_series`, and `ALERTS` series use up room that its senders need.

## How it showed

A review of the documents of 1a1dfa2e found it among our limits. A tenant with 90 series and a limit of 100 records a copy of each, and is then over its limit. The other ways have not been run.

## What has been tried

No fix. Each excess is bounded, and buys something. A rule without that room would lose results whenever senders fill the tenant. A resharding would refuse running series. A new quota owner would have to refuse all new series until the old one's grants had run out.

## The test

`TestRecordedSeriesStayWithinMaxSeries` in `test/cluster` is marked as expected to fail.
