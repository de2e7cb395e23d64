# A62: limits are exceeded at a change of quota owner, by rules and by resharding

Area: Queries, the UI and the commands

**This bug is open.**

## Known issue

Limits are exceeded at a change of quota owner; rules and resharding double `max_series`; `ALERTS` take the senders' room. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Small.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
