# A66: false and missed pages on crowded cores have no known cause

Area: Late data

Harm: False pages

**This bug is open.**

## Known issue

One false page on crowded cores; early watermarks in starved runs of `abandoned-uploads`; 13 missed pages in a long overload. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
