# A22: a load balancer that `--external-url` does not name loses nodes, and pages

Area: Late data

Harm: False pages

**This bug is open.**

## Known issue

A load balancer that `--external-url` does not name (a second one, an inner one) loses some nodes, or has a one-host source, and pages. One host behind its own proxy does too. 8159ec6b waited. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: take several URLs, or keep health checks as evidence.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
