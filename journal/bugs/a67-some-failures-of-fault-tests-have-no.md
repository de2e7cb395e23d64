# A67: some failures of fault tests have no known cause

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

Replicas could not fetch blocks that the log had named; a write was refused with a majority; intakes and writes stood still with no fault; `grow-pause` saw no leaders; two seeds of the shard's simulation never ended. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
