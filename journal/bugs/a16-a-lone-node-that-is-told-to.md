# A16: a lone node that is told to join another cluster serves its own data for a moment

Area: Queries, the UI and the commands

Harm: Wrong answers

**This bug is open.**

## Known issue

A lone node whose `--join` names another cluster serves its own data for a moment. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: check before serving.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
