# A64: four of six runs at a sixth of Harborlight did not finish

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

At a sixth of Harborlight, 2 of 6 runs finished, against 3 of 3 for 8159ec6b. Two on a quiet host left no output. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
