# A12: uneven or late halves of a pair are mixed in one answer

Area: Queries, the UI and the commands

Harm: Wrong answers

**This bug is open.**

## Known issue

A half whose scrapes are over 2% uneven, as the other returns, shows both halves, so a counter can seem to reset. With a late half, two series of one scrape come from different halves. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: heuristics, with no proof offered and no test.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
