# H30: a tenant with thousands of routes is minutes late, though nothing has failed

Area: Late data

**This bug is fixed.** From cluster version 9 on, partitions [wait by sources](../waiting-by-sources.md). Health checks are no evidence any more. The rest of this page is about version 8 and before.

**It stayed open** for a tenant with over 4,096 routes to one node, and no fix is possible in bounded memory. The second step of [F25](f25-strangers-kept-a-load-balancer-from-being-followed.md)'s fix brought it. No release had it.

## How it shows

A tenant wrote to one node from 257 addresses, and each also checked that node's `/-/ready`, at least every 70 s. Nothing stopped. The node reported a lost route every 5 s all the same, for as long as that lasted. With 256 addresses it reported none.
In F25's simulation such a tenant was 4 minutes and 25 s late, and a host that died meanwhile paged. That breaks promise R16, which gives a dead host one horizon. The delay is also just under the five minutes that raise `TidemarkAlertsDelayed`, so only `held_by` tells of it.

The node cannot see whose the checks are. So a stranger can cause this, if it can check from enough of the addresses from which the tenant writes, as behind a large pool of proxies or of translated addresses. Checks from other addresses do nothing unless there are about a hundred thousand of those, so that the tenant's own seem to have checked too. Another tenant's routes take none of this one's places.

## The cause

A node follows only so many routes for each tenant. It would not see the loss of one more, so it takes that for lost while it is in use. Those holds follow each other, and each inherits 3 minutes from the one before, as in [H28](h28-pods-that-end-held-their-tenant-for-good.md).

The bound was low because a node judges every route twice a second, under a lock that each write takes. Each route had a whole `evidence`, whose maps were copied every time.

## The fix

A route is now two plain histories, one of checks and one of writes, and judging it allocates nothing. A tenant has 4,096 places, which is as many as the list of checkers. No format has changed.

## The tests

`TestAmongThousandsOfRoutesATenantIsHeldOnlyWhenOneIsLost` has 3,000 routes, and fails with 256 places. The rules are meant to be the same as before. In 1,500 random histories of one route, each of 50 minutes, the old code and the new gave the same 11,414 signs at the same moments. That comparison was not kept, since it needs the old code.
We ran no real processes.

## What it cost

Ending an interval took 0.15 to 0.34 ms with 4,096 routes, where it took 0.18 to 0.28 ms with 256. That is six runs of each in turn, on a busy machine. A tenant that uses all its places takes up to 4.8 MB on that node.

## What is left

A tenant with more routes is held as before. `TestManyAddressesThatGoOnCheckingAndWritingHoldNobody` goes by the bound, and is still marked as expected to fail. So is `TestStrangersAtVeryManyAddressesHoldNoLargeTenant`.

## Why no fix is possible

A node's memory must be bounded, since addresses cost a sender nothing. So let n addresses, out of very many, check and write for a while. If n is large enough, there are more such sets than the node has states, and two different sets, A and B, leave it in the same one.
From then on just the addresses of A check and write. If the set was A, nothing has stopped, and promise R16 forbids a hold. If it was B, an address has stopped, which may be a load balancer with requests that hang, and promise B1 demands one. The node has the same state and sees the same, so it breaks one of the two.
The same goes for strangers: two sets of checkers leave the same state, and an address that writes is in only one of them.

A cleverer record only moves the bound. That includes a checksum of the set, since an address checks many times, and to count it once the node must know whether it has seen it. What can be chosen is the side on which to err. Since the last step of F25, that is always the late page.

## Why the fix of F25 stays

Without the hold, the loss of the route that has no place pages falsely. That needs a fault, and this delay needs none. But a page may be late and never false, and a fleet of that size whose pods come and go already has the same delay by H28. The remedy is the same too: let only load balancers and supervisors check `/-/ready`.

## How it was attacked

A second reader compared `hasStopped` and `hasLapsed` with the old rules by reading, and found no difference. They saw the new test fail with 256 places. They ran no real processes.

They also filled all places of 20 tenants, in one run on a busy machine. The 81,920 routes took 89 MB, and ending an interval took 12 ms on average. Once all had stopped it took 66 ms, and 114 ms at most, since the gaps of a late route are sorted in every interval, for up to ten minutes. That is under the lock that each write takes. All routes were forgotten in the end.
Nothing bounds the sum over tenants. But an address is one route however many tenants use it, so that takes 81,920 addresses which both check and write.
