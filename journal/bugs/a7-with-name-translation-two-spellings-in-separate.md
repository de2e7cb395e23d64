# A7: with name translation, two spellings in separate requests become one series

Area: Queries, the UI and the commands

**Fixed.**

## What was wrong

With name translation, `a.b` and `a_b` in separate requests become one series: with a warning at one node, with none across nodes.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: keep the spelling with the series at its leader.

## What has been tried

Commit 0807bb1d gave one of two senders a label once a node had seen them take turns. That also split series that were right, doubled their sums and paged, so [it was undone](../senders-that-take-turns.md) before any release had it.

## What fixed it

[A series has one writer](../one-writer.md). The leader sees the names as they were sent, through whichever node, refuses one of the two with `conflicting_senders`, and has answers warn. Nothing is renamed.

`TestWritersThatRunAtOnceAreRefusedAndAnswersWarn` in `internal/intake` and `TestTwoSpellingsInSeparateRequestsShareNoSeries` in `test/cluster` show it.
