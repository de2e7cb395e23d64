# T862: three tenants that lag hold a punctual tenant's pages for as long as their lag grows

Area: Late data

Harm: Lost pages

**This bug is open** for tenants that share an address.

## Known issue

While the lag of three or more tenants keeps growing, a punctual tenant that shares an address with them, as behind a load balancer, can have its alerts on missing data and aggregates held without bound and without a notice.

## How it showed

In an outside test of [T291's fix](../queues-in-front.md), eight tenants wrote straight to a prompt node, each from its own address. Three lost 0.6 s each second. A host of a punctual tenant died, and paged after 294 s, where 1a1dfa2e took 26 s.

## The cause

The queue that all senders may share held every writer for its whole length, and a queue that grows never settles.

## The rule, and the fix

Lag that the intake has not caused holds a bystander for one retry horizon at most. A bystander is a tenant whose followed targets were on time when last heard, and share no address with a laggard. The length that the queue had while the intake was slow, or lost its probes, is added to that bound.

Not holding bystanders at all was weighed. But a gateway may have several addresses, and a tenant's first late request needs time to arrive.

## What is left

At a laggard's address, a tenant with punctual targets may have another in the queue, as in T291. So it is still held in full. No notice is sent for a queue.

## The cost

A tenant can page falsely if it is in a queue in front of prompt nodes, comes from an address that no laggard has, and its first late request is over a horizon late.

## The tests

`TestOthersLagHoldsABystanderForAHorizonAtMost`, and `TestAQueueThatASlowIntakeCausedHoldsBystandersInFull` for the other side. `TestOthersLagHoldsNobodyWithoutBoundBehindABalancer` is marked.
