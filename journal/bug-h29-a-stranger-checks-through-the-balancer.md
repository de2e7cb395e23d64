# H29: a stranger who checks through the load balancer can make its route seem lost

**This bug is open.** The fix of [F26](bug-f26-a-quiet-route-was-missed-too-late.md) made it easy, where it had been rare.

## How it shows

Suppose that the load balancer passes on requests for `/-/ready`, and that neither its own checks nor any probes come from the address of its writes. Then a stranger with no token decides when that route's checks stop.
In an intake's evidence, one checked twice a second and rested for 5 s of every 23. These are the signs in one hour, in one run each:

| The route's writes meet the node | Before F26's fix | Now |
|---|---|---|
| At random, every second on average | 1 | 4 |
| At random, every 4 s on average | 2 | 67 |
| At random, every 15 s on average | 3 | 120 |
| Every 15 s exactly | 0 | 122 |

Each sign holds the route's tenants for a horizon, so at those rates their alerts about missing data would stay late, by the few minutes that [H28](bug-h28-pods-that-end-held-their-tenant-for-good.md)'s fix allows. We did not play it through to a late page, and ran no real processes.

## The cause

F26's sign needs only that no write comes in the few seconds for which the checks are missing. At a quiet node that is usual.

## The test

`TestAStrangerWhoChecksThroughTheLoadBalancerLosesNoRoute` is marked. It passes if F26's sign is taken out.

## What is left to try

No fix was built. Until the checks resume, the node sees just what it would if the load balancer had lost it, as in [H27](bug-h27-a-strangers-checks-at-a-quiet-node.md). F26 was a false page and this is a late one, so F26's fix stays.
A sign could end once writes come by that route again, but only if the requests that hung meanwhile were known to be none.
