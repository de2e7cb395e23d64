# A72: points that expire just after a retention was raised stay in a cached panel

Area: Queries, the UI and the commands

Harm: Wrong answers

**This bug is open.**

## Known issue

Points that expire just after a retention was raised stay in a cached panel. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable; small.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
