# A40: the usage series have a gap after an outage, so `absent` on them pages

Area: Rules and the pager

Harm: False pages

**This bug is open.**

## Known issue

The usage series have a gap after Tidemark's own outage, so `absent` on them pages. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: treat it as an SDK's gap.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
