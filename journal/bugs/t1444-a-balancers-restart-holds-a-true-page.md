# T1444: a load balancer's restart without one node holds a true page

Area: Late data

## How it showed

An outside test of the fixes to late data found it, on real processes. It came from the fix of [T720](t720-a-channel-whose-way-to-a-healthy-node-is-dark.md), and no release had it. HAProxy was down for 3 s, and came back without one healthy node. A host that died then was awaited as `lost_with_nodes`, with no end.

## The cause

Failed probes, and then none at one node, were taken for a dark way to it. But its channels had been closed, and no way would come back.

## The fix

That fix is undone, with its two fields, since a page must not be held without end. It also missed [real dark ways](t1443-a-dark-way-still-pages.md).

**The cost:** T720 is open again.

## The test

`TestALoadBalancerThatRestartsWithoutANodeHoldsNoPage` failed before.
