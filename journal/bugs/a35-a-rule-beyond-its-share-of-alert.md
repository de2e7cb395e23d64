# A35: a rule beyond its share of alert state starts no new alerts

Area: Rules and the pager

Harm: Lost pages

**This bug is open.**

## Known issue

A rule beyond its share of alert state starts no new alerts. Other tenants, or expired silences after a long stop, can leave a pager room for some 35. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Marked, but a neighbour causes it. Fixable: reserve shares.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
