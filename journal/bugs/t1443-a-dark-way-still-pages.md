# T1443: a dark way to one node pages though the probes show nothing

Area: Late data

Harm: False pages

Cause: Senders that fail unseen

**This bug is open.**

## Known issue

gRPC senders page if the load balancer's way to their node goes dark while no probe fails, as with HAProxy's `option redispatch`, or if it is dark in both directions. `on-marked-down shutdown-sessions` moves them at once.

## How it showed

An outside test of the fixes to late data found it, on real processes. It was a gap in the fix of [T720](t720-a-channel-whose-way-to-a-healthy-node-is-dark.md), which has since been undone. Three Collectors wrote through HAProxy, and the way to one node was dark for 160 s. All points came afterwards, yet two hosts paged.

## The cause

By the code, that fix needed failed probes, and answers to the node's own. With `timeout connect 2s`, HAProxy passed each probe on to another node in time. And a node that could not reach the load balancer got no answers. The next fix of T720 must cover both. None was tried.

## The test

`TestACollectorIsAwaitedIfTheWayToItsNodeGoesDarkAndNoProbeFails` is marked. No test has the way that is dark in both directions.
