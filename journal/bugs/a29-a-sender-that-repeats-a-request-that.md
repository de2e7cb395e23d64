# A29: a sender that repeats a request that got 400 pages

Area: Late data

Harm: False pages

**This bug is open.**

## Known issue

A sender that repeats a request that got 400, and holds back newer points, pages. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: the repeats are seen.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
