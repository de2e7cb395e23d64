# A37: a notification comes twice at a change of leader

Area: Rules and the pager

**This bug is open.**

## Known issue

A notification comes twice at a change of leader. Tidemark's own alerts resolve and fire again. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: No fix for the first.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
