# A71: fresh seeds keep finding faults in two simulations

Area: Late data

**This bug is open.**

## Known issue

Fresh seeds keep finding faults in `TestCutSources` (weak place: `closeDoubt`) and in the log's simulation. The head's bugs showed in 1 seed of 2,000. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
