# A34: while most nodes are down, a cluster without `--alertmanager` tells nobody

Area: Rules and the pager

Harm: Lost pages

**This bug is open.**

## Known issue

While most nodes are down, a cluster without `--alertmanager` tells nobody. A tenant's pager is mute while its partition lacks a majority. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: route the operator's alert from memory.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
