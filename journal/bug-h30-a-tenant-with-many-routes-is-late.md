# H30: a tenant with over 256 routes is minutes late, though nothing has failed

**This bug is open.** The second step of [F25](bug-f25-strangers-kept-a-load-balancer-from-being-followed.md)'s fix brought it. No release had it.

## How it shows

A tenant writes to one node from 257 addresses, and each also checks that node's `/-/ready`, at least every 70 s. Nothing stops. The node reports a lost route every 5 s all the same, for as long as that lasts. With 256 addresses it reports none.
In F25's simulation such a tenant was 4 minutes and 25 s late, and a host that died meanwhile paged. That breaks promise R16, which gives a dead host one horizon. The delay is also just under the five minutes that raise `TidemarkAlertsDelayed`, so only `held_by` tells of it.

The node cannot see whose the checks are. So a stranger can cause this, if it can check from over 256 of the addresses from which the tenant writes, as behind a large pool of proxies or of translated addresses. Checks from any other address do nothing, and another tenant's routes take none of this one's places.

## The cause

A node follows 256 routes for each tenant. It would not see the loss of one more, so it takes that for lost while it is in use. Those holds follow each other, and each inherits 3 minutes from the one before, as in [H28](bug-h28-pods-that-end-held-their-tenant-for-good.md).

## The test

`TestManyAddressesThatGoOnCheckingAndWritingHoldNobody` in `heartbeat/ingress` is marked as expected to fail. We ran no real processes.

## Why the fix of F25 stays

Without the hold, the loss of the route that has no place pages falsely. That needs a fault, and this delay needs none. But a page may be late and never false, and a fleet of that size whose pods come and go already has the same delay by H28. The remedy is the same too: let only load balancers and supervisors check `/-/ready`.

## What was not built

A higher bound would spare most such tenants. But a node judges every route twice a second, under a lock that each write takes, and 5,120 routes took 64 ms on an overloaded machine. So one tenant could then slow all writes. It needs a cheaper record of each route first, and beyond any bound the choice is the same.
