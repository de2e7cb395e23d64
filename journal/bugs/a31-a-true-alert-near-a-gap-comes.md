# A31: a true alert near a gap comes only as a report, which routes can miss

Area: Rules and the pager

Harm: Lost pages

**This bug is open.**

## Known issue

A true alert near an SDK's gap or a recovery comes only as a report for up to two hours, which outside routes by `alertname` miss. A breach that late points reveal comes only as `TidemarkEarlierBreach`.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it.

The reviewer's opinion: Fixable in part: give the report its alert's routing.

## What has been tried

The earlier breach was run. A report has its alerts' labels, and their name in `tidemark_alert`, which the tenant's own pager routes by. An outside Alertmanager sees only the report's own name.

No fix was built. Sending the report under its alert's name would break the routes that the manual has had teams add for the reports' names. And one about missing points would then be the very page that may be false.

## The test

`TestAnEarlierBreachReachesTheRouteOfItsAlert` in `internal/ruler`.
