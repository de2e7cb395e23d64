# F25: strangers kept a load balancer from being followed

Area: Late data

## How it showed

The second step of [F22](f22-a-direct-writer-hides-a-lost-intake.md) followed the first 256 addresses that checked a node. Its page named that limit. A second reader found that it needs no race with the node's start: a load balancer gets a new address whenever its pod is replaced, and a check every 70 s keeps a place for good.
In the intake's evidence, with 512 addresses that checked, the loss of a load balancer that came later gave no sign. We did not play it through to a page. No release had this.

## The cause

A check needs no token, and one was enough to take a place that all tenants share.

## The fix

It came in three steps, and none has a new format.

**Places are charged to a tenant.** An address is followed only once a write has come from it too, and the place is charged to that write's tenant, which has 4,096. It had 256 until H30 was narrowed. Addresses that only check were kept in a list of the latest 4,096.

That left two ways to keep a load balancer out. Strangers could push it off that list between each of its checks and its next write. Or all its tenants could have used up their places.

**A tenant's bound is not silent.** A tenant that has no place for an address which has been checking for 20 s is held as if that route had just been lost, until 70 s after its last write there. Any bound on memory leaves some route unwatched, so the choice is between that delay and a false page. Only that tenant waits.
Meanwhile its routes that have ended leave their places at once.

**No check is forgotten.** The list has given way to a table of a fixed size, in which each address has four cells that it may share with others (`ingress/candidates.go`). A cell says when its checks began, and when the last came. So strangers can make an address seem to have checked, but can never hide that it has.
A load balancer therefore becomes a route with its next write, or its tenant is held. An address that only seems to have checked takes a place for 70 s, and gives no sign.

## The tests

`TestAddressesThatCameFirstKeepNoLoadBalancerOut` has strangers, and then another tenant's hosts. `TestRoutesThatHaveEndedLeaveTheirPlaces` checks the bound.

`TestThousandsOfStrangersKeepNoLoadBalancerOut` was marked as failing, and passes now. `TestAnotherTenantsAddressesDoNotHelpStrangersToKeepALoadBalancerOut` adds a hostile tenant to it.
`TestATenantsOwnAddressesDoNotHelpStrangersToKeepItsLoadBalancerOut` was marked as failing until the third step. `TestNoNumberOfStrangersHidesTheLossOfALoadBalancer` has half a million strangers, and `TestTensOfThousandsOfStrangersHoldNoLargeTenant` guards the other side.
`TestATenantsOwnHostsDoNotHideThatTheBalancerHasLostANode` plays the second way in the simulation. Without the hold, a watermark passed points that were on their way in 12 of 14 seeds. With it, 30 seeds passed, and in each a host that died meanwhile paged.
Its 256 hosts no longer take all places, so `TestHostsThatTakeAllOfATenantsPlacesDoNotHideThatTheBalancerHasLostANode` plays the same with 4,096.
`TestATenantIsHeldWhileItUsesARouteThatCannotBeFollowed` shows that the hold ends and spares other tenants, and `TestHostsThatOnlyWaitForANodeToBeReadyHoldNobody` that a fleet which checks only as it starts is not held.

On one real node, 4,300 strangers at loopback addresses checked, and 4,300 hosts of one tenant wrote, between each check and each write of a load balancer, which then stopped. With the program of 755861b2 the tenant's watermark went on, and nothing held it. With this one it was not held before the stop, and stood still after it, for the reason `load_balancer`. That is one run each, without rules.

## What it cost

A tenant with over 4,096 addresses that keep checking one node and writing to it has its alerts about missing data delayed for as long as that lasts, though nothing has failed. In the simulation they were 4 minutes and 25 s late.
That breaks a promise, and is [H30](h30-a-tenant-with-many-routes-is-late.md). It is the delay of [H28](h28-pods-that-end-held-their-tenant-for-good.md), and has the same remedy: let only load balancers and supervisors check `/-/ready`. The hold's `detail` names this cause.

So many strangers that most addresses seem to have checked can cause the same delay, for a tenant that writes to the node from over 4,096. With 8,192 hosts, 50,000 strangers did not, and 262,144 did. That is part of H30 too, and takes the place of a false page that 4,096 could bring about.

A node follows up to 4,096 addresses for each tenant, in place of 256 in all. The table takes 2 MiB. A write from an address that is not followed costs one hash and four looks into it. That was not timed. H30 has the cost of the routes.

## What failed first

At first a route that had ended kept its place for ten minutes, so the tenant was still held long after its hosts had gone.

The second step kept the list, and added one of 4,096 writers for each tenant while strangers crowded the first. A tenant's own hosts could fill that before its load balancer came, whose loss then gave no sign.

## How it was attacked

A second reader of the first step had all tenants share the 256 places again, and the first test failed. With 5,120 routes of 20 tenants, ending one interval took 64 ms on an overloaded machine. It happens twice a second, under a lock that each write takes. That needs as many addresses that both check and write, and the routes have since been made cheaper.

A reader of the second step looked for a way to make another tenant overflow its places. By reading, a place is charged only to the tenant whose write added it, so that takes checks from more of the victim's own addresses than it has places. That case, and the healthy tenant's, are [H30](h30-a-tenant-with-many-routes-is-late.md). They kept the fix, since the old bug was a false page.

A reader of the third step found no fault, by reading alone. A cell's run can only begin earlier and end later than an address's own, so no check is hidden. An address that only seems to have checked is credited with one check, and a sign needs 20 s of them. They also agree with H30's argument that no fix is possible.
