# N14: nobody told a tenant of a delay if all replicas of its groups were down

Area: Rules and the pager

## How it showed

Three of four nodes were killed for seven minutes. 8 of 24 tenants never got `TidemarkAlertsDelayed`.

## The cause

A node watched only the groups of its own replicas.

## The fix

Every 30 seconds, each node asks after one group of each partition that it does not hold. If no replica has answered for five minutes, it raises the alert for that partition's tenants, and says that it may be the one that is cut off.

## The tests

`TestATenantIsToldOfADelayEvenIfAllReplicasOfItsGroupAreDown`, in `internal/ruler`, failed on the code from before the fix. The case on four real nodes takes seven minutes, so it is not among the tests. It was run again, and all 24 tenants were told.

## What it cost

One small request between each two nodes every 30 seconds. A node that is cut off for five minutes, and still reaches an Alertmanager, now raises the alert for every tenant with rules, and not only for those of its own replicas.

## What failed first

Nothing.

## How it was attacked

A second reader ran the case on four real nodes again, and all 24 tenants were told. The test in the project has one tenant and stands in for the network, but also requires the cause and the resolution. The alert of a node that is only cut off is a false page, which is [W24](w24-a-cut-off-node-reports-a-delay.md).
