# E101: the automatic resharding of a tenant on full nodes shuts out its running series

Area: Tenants, strangers and overload

Harm: Crashes and hangs

Cause: Resharding

**This bug is open.**

## Known issue

The automatic resharding of a tenant on full nodes shuts out its running series. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind** crash or hang (an outage of the tenant's writes, and so of its alerts)
- **Takes** plain use: a tenant of over 250,000 series fills its nodes to 75% of `--memory`, and the cluster has a further node.
- **Promise** "A tenant within its limits can write within 10 seconds while its partitions have a majority" (docs/guarantees.md 5, G16). Its exception is too few cores, and millions of series. docs/sharing.md: "new series are refused before memory runs out".
- **Shown** 4 of 5 runs, and in each that was resharded. Control, with three nodes: 0 of 2.

A tenant grows to about 460,000 series on three of four nodes of 256 MiB. New hosts get 503 `memory`, and its 230 or so running hosts are served. At its next poll the balancer widens the tenant to 4 partitions, to relieve those nodes.

Within a minute over 95% of those hosts get only 503 `memory: ... tenant shop is creating the most series`. In a long run that lasted **23 minutes**, and 31 for the last host.

## The cause

Sure. `reshardings` (cluster/balancer/widening.go) acts at once if `isCramped`, which is when a node is at `budget.Tight`. That is the very level from which `Budget.judge` refuses the tenant new series. A resharding makes every moved series new, the new partitions have replicas on the same full nodes, and the old copies stay in memory. `forward.mayCreate` has no exception for moved series, as the limits have had since P4.

## The same mistake elsewhere

Nothing checks the room for a timed or manual resharding either. Start one only where there is room, or free each old copy as the series moves. See E102.
