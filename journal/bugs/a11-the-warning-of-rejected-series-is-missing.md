# A11: the warning of rejected series is missing at a node that is behind, and in remote read

Area: Queries, the UI and the commands

Harm: Wrong answers

**This bug is open.**

## Known issue

The warning `rejected:` is missing at a node whose catalog is behind, perhaps after a restore or recovery, and always in remote read (`expired:` too): short and unmarked. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: record it in the partition's log, and in backups.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
