# A53: deleted points stay in the bucket after a node has moved

Area: Storage, backups and imports

**This bug is open.**

## Known issue

Deleted points stay in the bucket for good once a node has changed its address or path, until an operator removes `CLUSTER/shared`. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: An alert says so.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
