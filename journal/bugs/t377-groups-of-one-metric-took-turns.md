# T377: groups that share a recorded metric's name hardly ran

Area: Rules and the pager

**This bug is open in part.** An outside test of many tenants' load found it, on real processes.

## Known issue

Groups that may all read each other's output run one at a time, only a few a second. Hundreds of them fall behind, and thousands load the nodes. That takes a shared metric whose rules and readers no fixed label tells apart, or `ALERTS` read without an `alertname`. Give each recording rule its own `labels`, and select those with `=`.

## How it showed

A team had a group for each SLO, which recorded `slo:errors:ratio` with its own label and alerted on that series. Of 300 such groups, 98 had run after 100 s. With 3,000, three nodes were fully busy, and a neighbour's pages were a minute late.

## The cause

Dependencies went by the metric's name alone. So every group seemed to feed every other, and they took turns. Each waiting group asked after all the groups before it, at every retry.

The rule that was broken: **each rule stands alone.**

## The fix

A group does not depend on a recorder whose fixed labels its selectors rule out. Those are the rule's own `labels`, and the labels that all its selectors ask for and its expression keeps.

The catalog's summary of a group has no such labels. Rather than change that format, which would help only groups that are sent again, a node parses the groups of shared metrics once.
The fix takes effect with cluster version 10. Two groups could wait for each other if one's node saw a cycle and the other's did not.

## What is left

A real cycle needs a group to be woken when its turn comes, across nodes, in place of polling. We have not built that.

## The tests

`TestGroupsThatShareOnlyAMetricsNameDoNotTakeTurns` in `internal/ruler` fails without the fix. `TestAReaderOfASharedMetricWaitsOnlyForTheGroupsThatMayWriteItsSeries` also guards against false pages, with expressions whose labels only seem fixed.
`TestManyGroupsThatMayReadEachOtherKeepUp` shows what is open.

## What it cost

Each node that evaluates one of the tenant's groups parses those groups, and keeps their labels and matchers.
