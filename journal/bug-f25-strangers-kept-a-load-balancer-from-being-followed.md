# F25: strangers kept a load balancer from being followed

**This bug is still open** in the case under "What is left".

## How it showed

The second step of [F22](bug-f22-a-direct-writer-hides-a-lost-intake.md) followed the first 256 addresses that checked a node. Its page named that limit. A second reader found that it needs no race with the node's start: a load balancer gets a new address whenever its pod is replaced, and a check every 70 s keeps a place for good.
In the intake's evidence, with 512 addresses that checked, the loss of a load balancer that came later gave no sign. We did not play it through to a page. No release had this.

## The cause

A check needs no token, and one was enough to take a place that all tenants share.

## The fix

It came in two steps, and neither has a new format.

**Places are charged to a tenant.** An address is followed only once a write has come from it too, and the place is charged to that write's tenant, which has 4,096. It had 256 until H30 was narrowed. Addresses that only check are kept in a list of the latest 4,096.

That left two ways to keep a load balancer out. Strangers could push it off that list between each of its checks and its next write. Or all its tenants could have used up their places.

**Neither bound is silent now.** While addresses are being pushed off the list, a node also remembers those that write, 4,096 for each tenant, and notes their checks there (`ingress/candidates.go`). A stranger has no way into that.
And a tenant that has no place for an address which has been checking for 20 s is held as if that route had just been lost, until 70 s after its last write there. Any bound on memory leaves some route unwatched, so the choice is between that delay and a false page. Only that tenant waits.
Meanwhile its routes that have ended leave their places at once.

## The tests

`TestAddressesThatCameFirstKeepNoLoadBalancerOut` has strangers, and then another tenant's hosts. `TestRoutesThatHaveEndedLeaveTheirPlaces` checks the bound.

`TestThousandsOfStrangersKeepNoLoadBalancerOut` was marked as failing, and passes now. `TestAnotherTenantsAddressesDoNotHelpStrangersToKeepALoadBalancerOut` adds a hostile tenant to it.
`TestATenantsOwnHostsDoNotHideThatTheBalancerHasLostANode` plays the second way in the simulation. Without the hold, a watermark passed points that were on their way in 12 of 14 seeds. With it, 30 seeds passed, and in each a host that died meanwhile paged.
Its 256 hosts no longer take all places, so `TestHostsThatTakeAllOfATenantsPlacesDoNotHideThatTheBalancerHasLostANode` plays the same with 4,096.
`TestATenantIsHeldWhileItUsesARouteThatCannotBeFollowed` shows that the hold ends and spares other tenants, and `TestHostsThatOnlyWaitForANodeToBeReadyHoldNobody` that a fleet which checks only as it starts is not held. We ran no real processes.

## What it cost

A tenant with over 4,096 addresses that keep checking one node and writing to it has its alerts about missing data delayed for as long as that lasts, though nothing has failed. In the simulation they were 4 minutes and 25 s late.
That breaks a promise, and is [H30](bug-h30-a-tenant-with-many-routes-is-late.md). It is the delay of [H28](bug-h28-pods-that-end-held-their-tenant-for-good.md), and has the same remedy: let only load balancers and supervisors check `/-/ready`. The hold's `detail` names this cause.

A node follows up to 4,096 addresses for each tenant, in place of 256 in all. A write from an address that is not followed costs one more look into a map. That was not timed. H30 has the cost of the routes.

## What is left

The list of writers begins afresh every three and a half minutes. A load balancer stays out of it if, each time, 4,096 other addresses of each of its tenants write before it does. That matters only while 4,096 strangers also check between each of its checks and its next write. `TestATenantsOwnAddressesDoNotHelpStrangersToKeepItsLoadBalancerOut` shows that its loss then gives no sign, and is marked as expected to fail.
To hold a tenant then too would let strangers delay any large tenant whose hosts' addresses reach the nodes.

## What failed first

At first a route that had ended kept its place for ten minutes, so the tenant was still held long after its hosts had gone.

## How it was attacked

A second reader of the first step had all tenants share the 256 places again, and the first test failed. With 5,120 routes of 20 tenants, ending one interval took 64 ms on an overloaded machine. It happens twice a second, under a lock that each write takes. That needs as many addresses that both check and write, and the routes have since been made cheaper.

A reader of the second step looked for a way to make another tenant overflow its places. By reading, a place is charged only to the tenant whose write added it, so that takes checks from more of the victim's own addresses than it has places. That case, and the healthy tenant's, are [H30](bug-h30-a-tenant-with-many-routes-is-late.md). They kept the fix, since the old bug was a false page.
