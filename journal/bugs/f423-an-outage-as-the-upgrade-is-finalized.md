# F423: an outage that began as the upgrade was finalized was not awaited

Area: Late data

## How it showed

In the simulation, the load balancer stopped for four minutes, within 5 s of finalizing. All four runs had an early watermark. None had if the cluster stayed at version 8.

## The cause

Version 8's signs ended at once, and version 9 started from nothing. It knew no source, and took an address that had never answered its probes for a wrong one.

## The fix

The two watches overlap. **Whatever outage version 8 would have seen is still seen until version 9 has had time to learn the sources.**
An intake keeps its watch of version 8 for five minutes after finalizing, and then while it has a sign or awaits a tenant, for two hours at most (`heartbeat/v8_handover.go`).
A partition turns such a sign into the two doubts that [F420](f420-finalizing-while-the-balancer-is-down.md) gave to an outage which began earlier: the tenant as a whole, and the series that stopped then.
The second ends when probes are answered. Without probes it ends with the sign, so it now also covers a direct writer beside a load balancer that `--external-url` does not name.

Reading the code showed a second hole that this closes. A tenant that version 8 awaited by its health checks was held by holds that the watch renews, so finalizing ended that wait a horizon later. The simulation never stopped the watch, and so had hidden it.

## What we did not build

The first idea was that intakes probe and follow sources before finalizing, and hand over what they know. Probing early is two lines, but a closed way holds only the sources behind it, and none would be known.
Sources cannot be followed early. Their pauses show only when all intakes' reports are merged, which needs a field that the last release refuses. A series would still remember a node in place of its source. And an operator may finalize a second after the last restart, when nobody has learned anything.
So the fix of [F400](f400-a-site-cut-soon-after-finalizing.md) stays.

## What it costs

For five more minutes a wrong sign of version 8 can hold all tenants for a horizon, as it could before finalizing. A node that restarts in that time does not take up the old watch again.
One site that is cut off in the first 20 s is still not missed. Version 8 never missed one.

## The tests

`TestALoadBalancerThatStopsAsTheUpgradeIsFinalizedPagesNobody` has lost its mark. `TestAnOutageAroundFinalizingIsAwaitedAsAtVersion8` stops the load balancer 3 s before and 12 s after, with and without probes, beside a direct writer and a host that dies. It also passed once at 2 s and 40 s. `TestTheHandoverHoldsNoTenantThatWrites` guards the other side.

Second reading: agreed as fixed, by reading and with its tests. A sign that began within the five minutes keeps the old watch going, and a node that restarts meanwhile is the seventh assumption of the promise.
