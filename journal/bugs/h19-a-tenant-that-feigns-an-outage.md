# H19: a tenant with health checks of its own could hold every other for good

Area: Late data

**This bug is fixed.** From cluster version 9 on, partitions [wait by sources](../waiting-by-sources.md). Health checks are no evidence any more. The rest of this page is about version 8 and before.

**It stayed open in part:** see "What is left".

## How it showed

In the simulation, without `--external-url`, one tenant ran its own health checks, and stopped them together with its writes for 12 s of each minute. The other tenant's watermark stood still from the first time on, though all its points arrived.

## The cause

The fix of [H16](h16-health-checks-that-stopped.md) made checks that stop with one tenant a sign for all tenants. Checks need no token, and each new sign keeps the earlier ones from running out.

## The fix

While some tenant goes on writing, and fewer than three have stopped with the checks, the sign holds only those that stopped. An observer reports that as it reports a refusal of the tenant, so there is no new format.
The hold dates from when the wait began, so a release voids it.

## The tests

`TestATenantThatStopsWithItsOwnHealthChecksHoldsNoOther` is the first case, and fails without the fix. `TestADirectWriterDoesNotHideAnOutageOfTheBalancer` is unchanged, and shows that H16 stays mended.
`TestAReleaseEndsTheWaitForATenantThatStoppedWithHealthChecks` covers the remedy. [One row of a unit test](../changed-fault-tests.md#health-checks-that-stop-with-one-tenant) was replaced. By hand, on one real node, the tenant that stopped was held until its release, and the other was not.

## What it cost

Without `--external-url`, and with one or two tenants wholly behind a load balancer that is down, a third that writes both through it and straight to a node is not held, as before H16. Nor is one that is too new to be missed, or outside the sample of 32.
All that they could go by is the sign that a tenant can feign.

## What is left

If no other tenant writes in the 3 s after the checks were due, the nodes see just what they see when a load balancer dies, and must hold everyone before the next write is overdue. So a tenant can still hold the others in a cluster that quiet.
`TestATenantCannotFeignAnOutageBetweenAnothersWrites` shows it, marked. And a stranger whose checks stop just as all of a tenant's hosts die holds that tenant until it is released. An `--external-url` that answers prevents both.

## What failed first

Nothing. Ignoring the checks while others write was not built, since it would bring H16 back.

## How it was attacked

A second reader restarted the observers during the wait, and let over an hour pass after a release. The first ended the wait, which is [H24](h24-restarts-forgot-a-wait.md). The second brought it back, which is [H25](h25-a-released-wait-came-back.md).
The fix itself was not undone again, and the rest was only read.
