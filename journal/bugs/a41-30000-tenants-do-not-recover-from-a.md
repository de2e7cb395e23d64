# A41: 30,000 tenants do not recover from a minute without the load balancer

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

After a minute without the load balancer, 30,000 tenants at 72% busy had not recovered in 130 s, and the backlog still grew: holds and ticks take 40% of a node and feed themselves. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: bound what a heartbeat carries, as that page proposes.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
