# A20: sites behind one load balancer are one source, so one site's cut pages

Area: Late data

Harm: False pages

**This bug is open.**

## Known issue

By default all of a tenant's sites behind one load balancer are one source, so one site's cut pages, unless each sets `X-Tidemark-Source`. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: tell sources by `X-Forwarded-For`, token or external labels.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
