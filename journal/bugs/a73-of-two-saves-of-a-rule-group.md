# A73: of two saves of a rule group or of receivers at one moment, one is lost

Area: Tenants, strangers and overload

Harm: Lost data

**This bug is open.**

## Known issue

Two saves of one rule group or of the receivers at one moment both succeed, and one is lost. Only dashboards have `If-Match`.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: a version to compare.

## What has been tried

Nothing yet. It needs a fix, or two histories that leave the same evidence.

## The test

`TestTheSecondSaveOfOneVersionIsRefused` in `test/cluster` shows it. It expects `If-Match` to work as it does for dashboards.
