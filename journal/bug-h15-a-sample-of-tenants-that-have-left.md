# H15: once all sampled tenants have left, an outage of the load balancer is missed

**This bug is open.**

## How it shows

In the simulation, 32 tenants of 33 stop for good at one moment. Fourteen minutes later the load balancer goes down, and the last tenant's watermark passes its waiting points within seconds, although the probes fail.
Its alerts about missing data can then page. If the tenant that stays is one of the sample, the same story passes.

## The cause

An observer follows the 32 tenants with the lowest hashes. Since [F2](bug-f2-waits-ended-on-a-timer.md), those that stopped with a sign are never forgotten, so they keep every other tenant out of the sample.
Their sign lasts for good, and only a sampled tenant's silence [makes it young again](bug-h12-old-sign-cut-an-outage-short.md). So no partition takes the later outage for news.

## The test

`TestAnOutageAfterAllSampledTenantsLeftPagesNobody`, among the slow tests of `test/sim/alerts`.

## What was tried

No fix has been built. Simply letting others into the sample would be wrong: in a real outage, the few tenants that write straight to a node would fill those places and end the sign.
The plan is a second sample, of the tenants that have written since the sign began, which is judged by itself.
