# F22: a direct writer hid that the load balancer had lost a node

Area: Late data

**This bug is fixed.** From cluster version 9 on, partitions [wait by sources](../waiting-by-sources.md). Probes of `--external-url` hang as the requests do, whoever else writes to the node. The rest of this page is about version 8 and before.

**It stayed open in part:** see "What is left".

## How it showed

A second reader of [F4](f4-balancer-lost-one-node.md) stopped an intake's health checks together with four of its five tenants. The fifth went on writing, as one does that bypasses the load balancer, and the intake saw no sign.
Requests that hang on their way to that node can then page, as they did in F4. In the simulation, a watermark passed points that were still on their way.

## The cause

An intake counted all its tenants as one for this sign, since it may see too little of each.

## The fix

It came in two steps, and neither has a new format.

**By tenant.** An intake also follows each tenant (`ingress/desertion.go`). It is a sign too if at least three fall silent with a checker, and they are at least twice as many as those that have written since. That is the majority which the observers ask for.
So one tenant with checks of its own cannot give this sign, as it could in [H19](h19-a-tenant-that-feigns-an-outage.md). Checks that have stopped count once. This sign holds every tenant.

**By address.** That left small clusters, tenants that write both ways, [F23](f23-many-direct-writers-outvoted-the-sample.md) and [F24](f24-slow-tenants-were-missed-too-late.md). So an intake now follows each address from which checks come (`ingress/routes.go`), and counts all the writes from there as one.
If those checks and writes stop together, the tenants that have written from that address in the last hour are held for one horizon. A tenant that does so on purpose, from an address of its own, holds only itself. The address is the connection's, so no header can feign it.

## The tests

`TestADirectWriterDoesNotHideThatTheBalancerHasLostAnIntake` is the first case, and `TestADirectWriterDoesNotHideThatRequestsHangOnTheirWayToANode` plays it in the simulation. Both fail without the first step, and so does `TestAnIntakeIsDesertedOnceAndOnlyByMostOfItsTenants`.

`TestADirectWriterDoesNotHideThatTheTenantsOfAnAddressHaveLostANode`, in the simulation, fails without the second. `TestADirectWriterDoesNotHideThatTheBalancerCannotReachANode` has three real nodes, and paged falsely with the first step alone. `routes_test.go` has each rule.

## What it cost

Taking a running node out of the load balancer now delays doubtful alerts by a horizon even if a tenant writes to it directly. So does taking away one of several load balancers, for the tenants that used it. A host that both checks a node and writes to it pages a horizon late when it dies.
Each write looks up its address, which was not timed.

In a quiet cluster most tenants can be silent at one intake by chance, and a stranger's checks that stop just then cost a horizon. With 3 to 32 tenants that wrote at random, every 2 to 45 s, and one direct writer, such a silence came at most 4 times in 6 hours.
F4's own sign is easier to meet by chance, which is [H27](h27-a-strangers-checks-at-a-quiet-node.md).

## What is left

Addresses tell nothing if the direct writer has the load balancer's, or if the checks come from another address than the writes, as when the load balancer keeps its clients' addresses. Then only the first step applies, and it needs three tenants that stop, each missed within its lateness, and a majority.
`TestADirectWriterAtTheBalancersAddressDoesNotHideThatItHasLostANode` shows it, marked. The intake then sees checks that stop, and some tenants that are overdue. A stranger can show it just that, and it would hold tenants at will if that were enough: see "What failed first".

We tried it all the same, and took a single tenant that stops with a checker for a sign. The marked test then passed. But a stranger's checks gave between 2 and 8 signs in each of the eight clusters of `TestAStrangersHealthChecksDoNotMakeAnIntakeSeemDeserted`, where they give none now. Each sign holds every tenant for a horizon, and needs no token, so the trial was not kept.

A tenant that has not written to that node through the load balancer in the last hour is not held by the second step. Nor is any, if a supervisor goes on checking from the load balancer's own address, or beyond [the limits on addresses](f25-strangers-kept-a-load-balancer-from-being-followed.md#what-is-left).
At a node that gets a write only every few seconds, each sign can come too late unless the checks come from the writes' address, at least every 3 s.

## What failed first

The observers take any three tenants that stop with a checker for a sign. That is too little at one intake, where a few of many tenants are always overdue: without the majority, a stranger's checks gave up to four signs in ten minutes.
`TestAStrangersHealthChecksDoNotMakeAnIntakeSeemDeserted` fails with that rule.

## How it was attacked

A second reader ran the twelve fleets and the mixed faults of `make test-sim` with the first step, and they passed. Only two of those fleets have health checks, and the mixed faults have none. Its tests failed when it was undone.
They then tried more tenants and slower ones, and found F23 and F24, where this page had promised a sign. They wrote the second step.

A third reader saw its tests fail when it was undone, and tried many addresses, addresses that change, and more seeds. Strangers could take all its places ([F25](f25-strangers-kept-a-load-balancer-from-being-followed.md)), it was too slow at a quiet node ([F26](f26-a-quiet-route-was-missed-too-late.md)), and a run of its signs held a tenant for good ([H28](h28-pods-that-end-held-their-tenant-for-good.md)). Those are fixed.
