# F25: strangers kept a load balancer from being followed

## How it showed

The second step of [F22](bug-f22-a-direct-writer-hides-a-lost-intake.md) followed the first 256 addresses that checked a node. Its page named that limit. A second reader found that it needs no race with the node's start: a load balancer gets a new address whenever its pod is replaced, and a check every 70 s keeps a place for good.
In the intake's evidence, with 512 addresses that checked, the loss of a load balancer that came later gave no sign. We did not play it through to a page. No release had this.

## The cause

A check needs no token, and one was enough to take a place that all tenants share.

## The fix

An address is followed only once a write has come from it too, and the place is charged to that write's tenant, which has 256. Addresses that only check are kept in a list of the latest 4,096.

## The tests

`TestAddressesThatCameFirstKeepNoLoadBalancerOut` has strangers, and then another tenant's hosts. `TestRoutesThatHaveEndedLeaveTheirPlaces` checks the bound.

## What it cost

A node follows up to 256 addresses for each tenant, in place of 256 in all. That was not timed. A load balancer is still not followed if all its tenants have used up their places, or for as long as 4,096 other addresses check between each of its checks and its next write.
This is still open. `TestThousandsOfStrangersKeepNoLoadBalancerOut` shows that the loss of a load balancer gives no sign in the second case, without playing it through to a page. It is marked as expected to fail.

## What failed first

Nothing.

## How it was attacked

A second reader had all tenants share the 256 places again, and the first test failed. With 5,120 routes of 20 tenants, ending one interval took 64 ms on an overloaded machine. It happens twice a second, under a lock that each write takes. That needs as many addresses that both check and write, and was left as it is.
