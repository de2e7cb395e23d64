# T720: a gRPC sender pages if only the load balancer's way to its node goes dark

Area: Late data

## How it showed

It came up while we fixed [T121](t121-collectors-that-keep-to-a-dark-node.md), and has been shown only in the simulation. The senders kept their dead connections, and paged after one horizon.

## The cause

The wait for a channel begins when its intake is lost, and here none is. Probes fail only until the load balancer has dropped the node.

## The fix

Every node gets about as many probes as it sends. One that has had probes, and then gets neither a probe nor a relayed write while others answer 30 of its own, says in its heartbeats that it is *unreached*. If probes failed or hung in the 30 s before, the partitions open the doubt of T121 for the tenants that have channels to it. That closes when the node is reached again, or no series is missing. A node that is only drained fails no probe, and opens none.

**The cost:** one field in a heartbeat and in a snapshot, from cluster version 10 on. A host of such a tenant that dies just as the way goes dark is named in a notice, and pages when the way is back or the tenant releases it.

It needs `--external-url`, a load balancer that has sent probes to that node, and a horizon of over 10 s. If only the gRPC port goes dark, no probe shows it.

## The tests

`TestACollectorIsAwaitedIfOnlyTheLoadBalancersWayToItsNodeIsDark` fails without it. `TestADarkWayToANodeIsNamedAndHoldsNoOtherPage` and `TestANodeThatTheLoadBalancerDrainsDelaysNoPage` have the other side.
