# A26: a source with uneven pauses is missed too late

Area: Late data

Harm: False pages

**This bug is open.**

## Known issue

A source with uneven pauses (two restarts, a job) is missed only after its second longest pause. One that writes less often than every 20 min is never awaited (F8). No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: The first is fixable: leave known outages and restarts out of the rhythm.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
