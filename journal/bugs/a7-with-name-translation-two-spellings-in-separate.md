# A7: with name translation, two spellings in separate requests become one series

Area: Queries, the UI and the commands

Harm: Wrong answers

**This bug is open.**

## Known issue

With name translation, `a.b` and `a_b` in separate requests become one series: with a warning at one node, with none across nodes.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: keep the spelling with the series at its leader.

## What has been tried

Nothing yet. It needs a fix, or two histories that leave the same evidence.

## The test

`TestTwoSpellingsInSeparateRequestsShareNoSeries` in `test/cluster` shows it. It has one node.
