# A10: tenants from before 0.3.0 mix scopes and Influx buckets in one series

Area: Queries, the UI and the commands

**Fixed.**

## What was wrong

Tenants from before 0.3.0 mix scopes and Influx buckets in one series, unless they set two options.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable in part: warn in answers.

## What has been tried

Commit 0807bb1d gave one of two senders a label once a node had seen them take turns. That also split series that were right, doubled their sums and paged, so [it was undone](../senders-that-take-turns.md) before any release had it.

## What fixed it

[A series has one writer](../one-writer.md). The leader sees each point's scope or bucket, refuses one of the two with `conflicting_senders`, and has answers warn. Nothing is renamed.

`TestWritersThatRunAtOnceAreRefusedAndAnswersWarn` in `internal/intake` and `TestOneOfTwoSendersInTurnsIsRefusedUntilASettingKeepsThemApart` in `test/cluster` show it.
