# A56: writes failed for over 10 s as a mute node came back to 512 partitions

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

In `verify --scenario fan-out`, writes failed for over 10 s as a mute node came back to 512 partitions. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: The brief's own case; trace it.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
