# A5: invalid exemplars, strings and service checks get 2xx and are dropped

Area: Queries, the UI and the commands

Harm: Lost data

**This bug is open.**

## Known issue

Exemplars that are invalid or over 1 KiB, strings, and Datadog's service checks get 2xx and are dropped. A crash loses metadata, 30 s of usage and 3 s of alert history. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: By design.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
