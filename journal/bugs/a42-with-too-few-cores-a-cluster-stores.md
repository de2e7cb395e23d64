# A42: with too few cores a cluster stores almost nothing for minutes

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

With fewer cores than its load needs, a cluster stores almost nothing for minutes. Millions of new series, as in a bad deploy, give 503 for over 10 s. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: refuse before the work is spent.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
