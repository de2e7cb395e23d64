# T720: a gRPC sender pages if only the load balancer's way to its node goes dark

Area: Late data

Harm: False pages

Cause: Senders that fail unseen

**This bug is open.**

## Known issue

If packets from the load balancer to one node are dropped while that node is well, its gRPC senders keep their dead connections. They are awaited for one retry horizon, and their hosts then page. HAProxy's `on-marked-down shutdown-sessions` moves them at once.

## How it showed

It came up while we fixed [T121](t121-collectors-that-keep-to-a-dark-node.md), in the simulation. An outside test later [showed it with HAProxy](t1443-a-dark-way-still-pages.md).

## The cause

The wait for a channel begins when its intake is lost, and here none is. Probes fail only until the load balancer has dropped the node.

## What has been tried

In commit 4b51f7be, a node that probes had stopped coming to said so. If probes had just failed, its channels were awaited until one came again. A load balancer's restart without that node looks the same, and held a true page without end ([T1444](t1444-a-balancers-restart-holds-a-true-page.md)). It also missed two kinds of dark way (T1443). So it was undone.

## A fix to try

The node knows whether its gRPC connections were closed. It could ask for the wait only while one is open and silent, or has timed out.

## The test

`TestACollectorIsAwaitedIfOnlyTheLoadBalancersWayToItsNodeIsDark`, marked as expected to fail.
