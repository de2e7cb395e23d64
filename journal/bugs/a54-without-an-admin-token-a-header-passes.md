# A54: without an admin token a header passes limits, and `--insecure` is open to DNS rebinding

Area: Tenants, strangers and overload

Harm: Access

**This bug is open.**

## Known issue

Without an admin token, `X-Tidemark-Verbatim` passes limits, and `--insecure` is open to DNS rebinding. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: By design.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
