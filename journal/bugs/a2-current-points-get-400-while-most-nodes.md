# A2: current points get 400 while most nodes' clocks are slow

Area: Queries, the UI and the commands

Harm: Lost data

**This bug is open.**

## Known issue

With most nodes' clocks over 10 minutes slow, current points get 400 and senders drop them. That happens at once if any sender shares that clock, and otherwise a minute after the first. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable in part: weigh senders, so that one agent or tenant cannot outvote the rest.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
