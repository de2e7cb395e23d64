# T862: three tenants that lag hold a punctual tenant's pages for as long as their lag grows

Area: Late data

## How it showed

In an outside test of [T291's fix](../queues-in-front.md), eight tenants wrote straight to a prompt node, each from its own address. Three lost 0.6 s each second. A host of a punctual tenant died, and paged after 294 s, where 1a1dfa2e took 26 s.

## The cause

The queue that all senders may share held every writer for its whole length, and a queue that grows never settles.

## The rule, and the fix

Lag that the intake has not caused holds a bystander for one retry horizon at most. A tenant is a bystander until a request of its own shows that it is in the queue: a followed target is behind, or any request has come a lateness late from a laggard's address. The length that the queue had while the intake was slow, or lost its probes, is added to that bound.

The first fix also held, in full, every tenant that shared an address with a laggard. Behind a load balancer that is all of them, so the bug stayed.

Not holding bystanders at all was weighed. But a host that has just died and one whose first late request is still in the queue [leave the same record](../the-assumptions-that-are-left.md).

No new notice was added. A bystander now waits no longer than after a node's loss, which has none. A tenant that is in the queue for over five minutes gets `TidemarkAlertsDelayed`.

## The cost

A bystander's page about missing data is still up to 90 s later than in 1a1dfa2e. And a tenant can page falsely if it is in a queue in front of prompt nodes, and its first late request is over a horizon late.

## The tests

`TestOthersLagHoldsNobodyWithoutBoundBehindABalancer` was marked, and passes. `TestOthersLagHoldsABystanderForAHorizonAtMost` had demanded the unbounded wait at a laggard's address, and now demands the bound there too, and a wait of no less than a horizon.
`TestAQueueThatASlowIntakeCausedHoldsBystandersInFull` and `TestATenantIsInTheQueueIfATargetThatIsNotFollowedComesLate` guard the other side.

## The second reader's verdict

An outside test of the fixes to late data read the change to `TestOthersLagHoldsABystanderForAHorizonAtMost`, at 754a05b2:

> As strict about today's text and stricter about late pages, but the promise was narrowed with it: assumption 10 lost "and shares no address with those that lag", so a tenant in the same gateway's queue can now page falsely after a horizon, which the old assertion forbade. T862's page admits that cost; the test has no lower bound for tenant 7, so a hold of 20 s in place of a horizon would pass.

The test has since been given that lower bound.
