# A58: hosts that are a whole source and stop hold their tenant for two hours

Area: Late data

**This bug is open.**

## Known issue

Hosts that are a whole source and stop without stale markers (a job, each night) hold their tenant two hours. After `recover`, that holds earlier windows too. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Earlier windows and nightly stops are fixable.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
