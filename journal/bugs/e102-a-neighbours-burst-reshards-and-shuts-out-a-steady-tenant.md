# E102: a neighbour's burst makes the cluster reshard a steady tenant, and shut out its running series

Area: Tenants, strangers and overload

Harm: Crashes and hangs

Cause: Resharding

**This bug is open.**

## Known issue

A neighbour's burst makes the cluster reshard a steady tenant, and shut out its running series. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind** crash or hang (an outage of an innocent tenant's writes, and so of its alerts)
- **Takes** plain use: the brief's cardinality burst, beside a tenant of over 250,000 series.
- **Promise** "One tenant's bad deploy mints 3 million new series in a minute. ... Neighbors' writes and queries must not slow down" (the brief, B2). "A tenant within its limits can write within 10 seconds" (docs/guarantees.md 5, G16).
- **Shown** 2 of 2 runs. Control, with too few series to be resharded: 0 of 1. With six nodes, in one run, it was resharded too, but recovered after 39 refusals.

Four nodes have 320 MiB each. Tenant `steady` has 130 hosts with 260,000 series. Tenant `noisy` mints series until it gets 503 `memory`, at about 400,000.

At its next poll the balancer widens **`steady`** from 1 to 4 partitions. Its series are then new in their partitions, on nodes that the neighbour has filled. 76 and 97 of its hosts got only 503 for the rest of the run: `memory: ... tenant steady is creating the most series`.

## The cause

Sure. `view.isCramped` (cluster/balancer/widening.go) asks whether one of a tenant's nodes is short of memory, and not whose series fill it. So every narrow tenant of over 250,000 series on that node is resharded at once, without the 48 minutes that are to keep a burst from doing this. `Budget.judge` then takes the moved series for new ones, and blames the steady tenant (E101).

## The same mistake elsewhere

By the code, anything that has a node at 75% during one poll does this. Reshard only into room that exists, and only after a lasting shortage.
