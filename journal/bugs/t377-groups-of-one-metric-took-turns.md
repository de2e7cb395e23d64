# T377: groups that share a recorded metric's name hardly ran

Area: Rules and the pager

**This bug is open in part.** An outside test of many tenants' load found it, on real processes.

## Known issue

Groups whose recording rules may all read each other's output run one at a time, only a few a second. So do groups whose alerts read `ALERTS` without an `alertname`, and those that read a shared metric before they record it. Hundreds of them fall behind. Over a thousand groups that may read each other also load very slowly. Give each recording rule its own `labels`, and select those with `=`.

## How it showed

A team had a group for each SLO, which recorded `slo:errors:ratio` with its own label and alerted on that series. Of 300 such groups, 98 had run after 100 s. With 3,000, three nodes were fully busy, and a neighbour's pages were a minute late.

## The cause

Dependencies went by the metric's name alone. So every group seemed to feed every other, and they took turns. Each waiting group asked after all the groups before it, at every retry.

The rule that was broken: **each rule stands alone.**

## The fix

A group does not depend on a recorder whose fixed labels its selectors rule out. Those are the rule's own `labels`, and the labels that all its selectors ask for and its expression keeps.

The catalog's summary of a group has no such labels. Rather than change that format, which would help only groups that are sent again, a node parses the groups of shared metrics once.
The fix takes effect with cluster version 10. Two groups could wait for each other if one's node saw a cycle and the other's did not.

Where no fixed label tells them apart, it is mostly only the alerts that read the others. So once three groups of its cycle are before it, a window leaves those in a side lane, and its recorders go on without a turn. The alerts then wait only for those, all at once. That takes a second commit for each window, and no new format.
On one real node with 300 such groups every 30 s, the median group was 86 s behind after 100 s without this, at 0.30 cores. With it none was 3 s behind, at 0.13. That is one run each.
We ruled out waking each group for its turn: with a write and a commit in each, that still passes only some ten groups a second.

## What is left

A real cycle of recorders, or of alerts, still takes turns by polling. And the ruler works the whole cycle out again after each post. 1,500 such groups were not loaded after nine minutes, with or without the side lanes. That was while [the post itself](e257-labelled-groups-of-one-metric-still-load-slowly.md) did so too, and has not been measured since.

## The tests

`TestGroupsThatShareOnlyAMetricsNameDoNotTakeTurns` in `internal/ruler` fails without the fix. `TestAReaderOfASharedMetricWaitsOnlyForTheGroupsThatMayWriteItsSeries` also guards against false pages, with expressions whose labels only seem fixed.
`TestManyGroupsThatMayReadEachOtherKeepUp` and `TestGroupsThatRecordOutOfTurnStillReadInTurn` are for the side lanes, and `TestManyGroupsWhoseRecordersMayReadEachOtherKeepUp` shows what is open.

## What it cost

Each node that evaluates one of the tenant's groups parses those groups, and keeps their labels and matchers.
