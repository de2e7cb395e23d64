# A69: 13 second values in an upgrade were not traced

Area: Queries, the UI and the commands

**This bug is open.**

## Known issue

The story `upgrade` had 49 second values that were not refused as such. 36 got 2xx from the old release, and 13 were not traced. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
