# A74: an expired token or a small node's 413 makes senders drop points

Area: Queries, the UI and the commands

Harm: Lost data

**This bug is open.**

## Known issue

An expired token gets 401, and an over-large request on a small node 413, so senders drop the points. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Not acknowledged. The 413 is a node's limit, so fixable: 503.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
