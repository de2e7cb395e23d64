# A45: some memory is in no budget

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

Memory in no budget: reading back for retried points (32 MiB and more, limited only by tenant), lanes, a pager's lists (7 times its alerts), routes (H30). No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: charge it. All tenants retry after an outage.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
