# A9: a retried Influx line without a timestamp is stored twice

Area: Queries, the UI and the commands

Harm: Wrong answers

**This bug is open.**

## Known issue

An Influx line without a timestamp that is retried after 503 is stored twice. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: No fix: nothing names the retry.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
