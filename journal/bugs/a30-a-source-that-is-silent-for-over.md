# A30: a source that is silent for over two hours pages

Area: Late data

Harm: False pages

**This bug is open.**

## Known issue

A source that is silent for over two hours pages. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: No fix: some bound is needed, and a notice came.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
