# A13: a recording rule that catches up sees newer values than it would have on time

Area: Rules and the pager

Harm: Wrong answers

**This bug is open.**

## Known issue

A recording rule that catches up sees newer values than on time, if groups read each other. A skip leaves points that were recorded ahead. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable; small.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
