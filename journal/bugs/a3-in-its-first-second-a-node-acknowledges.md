# A3: in its first second a node acknowledges points that have expired

Area: Queries, the UI and the commands

Harm: Lost data

**This bug is open.**

## Known issue

In its first second a node acknowledges points that have already expired. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: 503 until it knows the cluster's time.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
