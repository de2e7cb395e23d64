# A10: tenants from before 0.3.0 mix scopes and Influx buckets in one series

Area: Queries, the UI and the commands

Harm: Wrong answers

**This bug is open.**

## Known issue

Tenants from before 0.3.0 mix scopes and Influx buckets in one series, unless they set two options. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable in part: warn in answers.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
