# A33: a cluster that starts with its clocks ahead finds no data, and pages

Area: Rules and the pager

Harm: False pages

**This bug is open.**

## Known issue

A node or cluster that starts with its clock ahead finds no data and pages. A long hold after a correction skips windows. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable after a restart, where the log and the senders' stamps contradict it. No fix for a new cluster.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
