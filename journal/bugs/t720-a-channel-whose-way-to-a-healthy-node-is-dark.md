# T720: a gRPC sender pages if only the load balancer's way to its node goes dark

Area: Late data

## Known issue

If packets from the load balancer to one node are dropped while that node is well, its gRPC senders keep their dead connections. They are awaited for one retry horizon, and their hosts then page. HAProxy's `on-marked-down shutdown-sessions` moves them at once.

## How it showed

It came up while we fixed [T121](t121-collectors-that-keep-to-a-dark-node.md), and has been shown only in the simulation.

## The cause

The wait for a channel begins when its intake is lost, and here none is. Probes fail only until the load balancer has dropped the node.

## A fix to try

Each probe's answer names a node. A ready node that no probe reaches any more has been dropped, which could open the same doubt until one does again.

## The test

`TestACollectorIsAwaitedIfOnlyTheLoadBalancersWayToItsNodeIsDark`, marked as expected to fail.
