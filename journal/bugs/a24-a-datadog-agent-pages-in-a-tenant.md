# A24: a Datadog Agent pages in a tenant that has set its own lateness

Area: Late data

Harm: False pages

**This bug is open.**

## Known issue

A Datadog Agent's points are up to 25 s old, so a tenant that had set its own lateness (even 15) pages with no fault. Its first write makes all other alerts 30 s later. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: terms for each sender.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
