# A57: with deletions and power cuts on small nodes, queries take over 10 s

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

With deletions and power cuts on small nodes, queries took over 10 s. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: pace rewrites.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
