# A55: one tenant can slow its neighbours

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

One tenant can keep another's rules from growing, keep cores busy by deleting or notifying, or double neighbours' write p99 with its first flood. With no right sender, a fast neighbour stops a relay for an hour (K504). No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Against the brief's "must not slow down". Fixable: charge that work.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
