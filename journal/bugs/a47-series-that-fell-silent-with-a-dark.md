# A47: series that fell silent with a dark zone are awaited with no timer

Area: Late data

**This bug is open.**

## Known issue

Series that fell silent with a dark zone, or with two nodes, are awaited with no timer. So they are if a witness never answers (F530). No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: No fix; a notice comes.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
