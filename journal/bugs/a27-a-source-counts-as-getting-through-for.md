# A27: a source counts as getting through for two minutes after a deploy

Area: Late data

Harm: False pages

**This bug is open.**

## Known issue

A source counts as getting through for 2 min after three quarters of its series ended, as in a deploy. A cut site that returns through another node loses its wait (F690). No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable in part: count its new series.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
