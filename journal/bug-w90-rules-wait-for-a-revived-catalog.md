# W90: rules wait for a revived catalog that fails again

**This bug is open.**

## How it showed

In an attack on [W57's fix](bug-w57-a-revived-catalog-forgets-a-gap.md), which caused it, in the simulated world. The catalog was revived while a partition had no leader, and had failed again when that partition came back.
The tenant's rules waited until the catalog was back too, though [promise O9](../docs/promises.md) says that they go on without it. `TidemarkAlertsDelayed` fired and named the cause. The page came late, and was not lost.

## The cause

Only a change of the catalog takes a partition off the list of those whose gaps are awaited. On real nodes whose partitions all had leaders, that list was empty about three seconds after the recovery.

## What is left

All of it. Undoing W57's fix would bring back a false page, which is worse. A reader could ask each awaited partition's leader for its gaps, which is a new request between nodes, and was not built.

## The test

`TestRulesGoOnThoughARevivedCatalogFailsBeforeAPartitionIsBack`, in `internal/ruler`, is marked as expected to fail.
