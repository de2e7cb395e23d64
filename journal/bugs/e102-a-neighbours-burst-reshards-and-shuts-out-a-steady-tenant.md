# E102: a neighbour's burst makes the cluster reshard a steady tenant, and shut out its running series

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it. On four nodes of 320 MiB, a neighbour minted series until it got 503. The balancer then widened a steady tenant of 260,000 series, and 76 to 97 of its 130 hosts got only 503 for the rest of the run.

## The cause

A narrow tenant was widened at once if one of its nodes was short of memory, whoever had filled it. Its moved series then made it the tenant that was "creating the most series", as in [E101](e101-an-automatic-resharding-shuts-out-running-series.md).

## The fix

Only a tenant that has over half of a full node's series counts as cramped. The rest is [E101's fix](../room-for-resharding.md), which also takes back the blame for moved series.

## The tests

`TestANarrowTenantDoesNotWaitOnFullNodesWhileOthersHaveRoom` in `internal/cluster/balancer`, and E101's.
