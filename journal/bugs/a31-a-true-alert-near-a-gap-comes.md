# A31: a true alert near a gap comes only as a report, which routes can miss

Area: Rules and the pager

Harm: Lost pages

**This bug is open.**

## Known issue

A true alert near an SDK's gap or a recovery comes only as a report for up to two hours, which outside routes by `alertname` miss. A breach that late points reveal comes only as `TidemarkEarlierBreach`. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable in part: give the report its alert's routing.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
