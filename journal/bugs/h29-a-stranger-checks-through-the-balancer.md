# H29: a stranger who checks through the load balancer can make its route seem lost

Area: Late data

**This bug is fixed.** From cluster version 9 on, partitions [wait by sources](../waiting-by-sources.md). Health checks are no evidence any more. The rest of this page is about version 8 and before.

**It stayed open, and no fix is possible.** The fix of [F26](f26-a-quiet-route-was-missed-too-late.md) made it easy, where it had been rare.

## How it shows

Suppose that the load balancer passes on requests for `/-/ready`, and that neither its own checks nor any probes come from the address of its writes. Then a stranger with no token decides when that route's checks stop.
In an intake's evidence, one checked twice a second and rested for 5 s of every 23. These are the signs in one hour, in one run each:

| The route's writes meet the node | Before F26's fix | Now |
|---|---|---|
| At random, every second on average | 1 | 4 |
| At random, every 4 s on average | 2 | 67 |
| At random, every 15 s on average | 3 | 120 |
| Every 15 s exactly | 0 | 122 |

Each sign holds the route's tenants for a horizon, so at those rates their alerts about missing data would stay late, by the few minutes that [H28](h28-pods-that-end-held-their-tenant-for-good.md)'s fix allows. We did not play it through to a late page, and ran no real processes.

## The cause

F26's sign needs only that no write comes in the few seconds for which the checks are missing. At a quiet node that is usual.

## The test

`TestAStrangerWhoChecksThroughTheLoadBalancerLosesNoRoute` is marked. It passes if F26's sign is taken out.

## Why no fix is possible

Take two histories in which the checks from an address stop for 5 s, no write comes from there meanwhile, and then both go on. In one, the checks were a stranger's, who rested. In the other they were the load balancer's own, its packets to the node were lost, and one request hangs until its sender's timeout.
The node gets the same in both, also afterwards, since the request that hangs never reaches it. The second history demands a wait of a horizon, and the first demands none. F26 was a false page and this is a late one, so F26's fix stays.

`TestRequestsThatHangInAShortLossOfAQuietRouteAreAwaited` plays the second history in the simulation, and passes in 30 seeds. With F26's sign taken out, which makes the marked test pass, a watermark passed that sender's points in 13 of 13.

These ideas were not built, since each has such a second history:

| Idea | Where it would page falsely |
|---|---|
| End the sign once checks or writes return | In the history above, where both return long before the sender tries again |
| Distrust a route whose checks keep stopping, or stop while a write gets through | On a link that keeps failing, or one that drops new connections while old ones work |
| Ignore checks that have an `X-Forwarded-For`, or an unknown `User-Agent` | Where the load balancer's own checks pass through a second proxy. A stranger can also copy any `User-Agent`, and a TCP load balancer adds no header |

As for [H27](h27-a-strangers-checks-at-a-quiet-node.md), it would take evidence from outside, such as a token on the checks.

A second reader checked the proof by reading, and found no part that it leaves out.
