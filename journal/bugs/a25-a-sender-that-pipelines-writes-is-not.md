# A25: a sender that pipelines writes is not awaited for the second

Area: Late data

Harm: False pages

**This bug is open.**

## Known issue

A sender that pipelines writes is not awaited for the second. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: count buffered bytes as an unread request.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
