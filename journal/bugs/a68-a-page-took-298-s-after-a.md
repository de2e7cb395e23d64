# A68: a page took 298 s after a node was killed for 40 s

Area: Late data

**This bug is open.**

## Known issue

A page took 298 s after a node was killed for 40 s. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
