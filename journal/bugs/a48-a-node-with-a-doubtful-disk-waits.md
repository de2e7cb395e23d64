# A48: a node with a doubtful disk waits for an operator

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

A node waits for an operator: with two replicas, an unconfirmed disk, an empty disk without `--cluster-id`, or a very old disk. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Safe side; no fix.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
