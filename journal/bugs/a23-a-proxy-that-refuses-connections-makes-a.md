# A23: a proxy that refuses connections makes a split-off node seem ended, and its hosts page

Area: Late data

Harm: False pages

**This bug is open.**

## Known issue

A proxy between nodes that closes and refuses connections (or a firewall that rejects everything) makes a split-off zone's only node seem ended, and its hosts page. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Likely under a service mesh. Fixable: want more proof than a refusal.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
