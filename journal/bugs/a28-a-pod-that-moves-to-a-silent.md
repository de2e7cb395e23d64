# A28: a pod that moves to a silent source pages in aggregates

Area: Late data

Harm: False pages

**This bug is open.**

## Known issue

A pod that moves to a silent source pages in aggregates and recorded counts. With a lost zone, or over 64 silent sources, a few points pass for a whole series (F531). No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Recorded counts and zones are fixable, as was done for alerts and sources.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
