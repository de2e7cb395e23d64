# A41: 30,000 tenants do not recover from a minute without the load balancer

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

After a minute without the load balancer, 30,000 tenants at 72% busy had not recovered in 130 s. Holds have been bounded since, but that load has not been run again. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: bound what a heartbeat carries, as that page proposes.

## What has been tried

Its cause is that of [T295](t295-no-recovery-after-a-minutes-outage.md), and large heartbeats are now [sent in stages](../heartbeats-in-stages.md). That was measured only with 7,500 tenants on one core, where a part of the overload came back.
