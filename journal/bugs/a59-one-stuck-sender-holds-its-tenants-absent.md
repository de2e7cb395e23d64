# A59: one stuck sender holds its tenant's `absent` and wide aggregates without end

Area: Late data

**This bug is open.**

## Known issue

One stuck, behind or throttled sender holds all of its tenant's `absent` and wide aggregates without end; a slow clock is enough under throttling. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable in part: hold by source.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
