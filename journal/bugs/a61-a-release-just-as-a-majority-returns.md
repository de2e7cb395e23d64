# A61: a release just as a majority returns does not end the wait

Area: Late data

**This bug is open.**

## Known issue

A release just as a majority returns does not end the wait for a source that is not yet listed. One that names the source now gets 409. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: release doubts that began before it.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
