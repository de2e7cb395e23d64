# A8: deltas count twice if a Collector batches an export with its own retry

Area: Queries, the UI and the commands

Harm: Wrong answers

**This bug is open.**

## Known issue

A Collector that batches an export with its own retry has the deltas counted twice. New since 8159ec6b, and against "stored once". No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Y9's other side: no fix, unless the resource names one process, which is done.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
