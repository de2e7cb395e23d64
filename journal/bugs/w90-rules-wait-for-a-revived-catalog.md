# W90: rules waited for a revived catalog that failed again

Area: Rules and the pager

## How it showed

In an attack on [W57's fix](w57-a-revived-catalog-forgets-a-gap.md), which caused it, in the simulated world. The catalog was revived while a partition had no leader, and had failed again when that partition came back.
The tenant's rules waited until the catalog was back too, though [promise O9](../../test/promises/PROMISES.md) says that they go on without it. `TidemarkAlertsDelayed` fired and named the cause. The page came late, and was not lost.

## The cause

Only a change of the catalog took a partition off the list of those whose gaps are awaited. On real nodes whose partitions all had leaders, that list was empty about three seconds after the recovery.

## The fix

From cluster version 8 a reader asks the leader of each awaited partition for its tenant's gaps, and waits only for that answer. It keeps those whose rules its own catalog lacks, and treats them as if they had been handed over.
The leader first has its log confirm that it leads. Its own copy of the catalog does not matter, so it may be a node that was down and never saw the revived one.

A node keeps each answer until the tenant's rules change. Only one of a tenant's groups asks at a time, so a partition that does not answer takes no other tenant's turn.

Groups are now defined again before the handover, so they keep the gaps of their lost rules until their next definition. Those could otherwise overflow the 2,048 that a partition remembers.

## The tests

All are in `internal/ruler`, and none runs real processes. `TestRulesGoOnThoughARevivedCatalogFailsBeforeAPartitionIsBack` is the first case, and was marked as expected to fail.
`TestAReaderGetsTheLostGapsFromTheirPartitionWhileARevivedCatalogIsDown` has a hole, and pages falsely if the answer is not used. `TestAReaderGetsTheLostGapsFromALeaderThatStillHasTheLostCatalog` has the node that was down.
`TestALostRecorderKeepsItsGapUntilTheHandoverIfItsPartitionHasNoRoomForIt` has the bound.

## What it cost

The request `alert.gaps`, with an empty entry for each tenant, node and awaited partition. At cluster version 7 the rules wait as they did, which `TestNoLeaderIsAskedForLostGapsBeforeTheUpgradeIsFinalized` shows.

## What failed first

A leader at first refused to answer until it had the revived catalog. But nodes fetch the catalog only from its replicas, so one that came back after those had failed would have held the rules as before.

## How it was attacked

A second reader ran four real nodes, and cut the one without a replica of the catalog off from it. Recorders were then made and had gaps, the other three nodes were lost, and `recover` revived the old copy.
The survivor asked its partitions for the gaps and got them, and the catalog had them within five seconds. After `tidemark tenant release`, an alert over the hole stayed held and another paged. That was one node asking itself, and no real run had a page while partitions were still awaited.

An answer costs its leader a pass over the partition's rules. With 25,000 of them that took 0.5 ms, and 22 ms if each had a gap. By reading, they found no fault in the kept answers, in the gaps that groups keep, or for a tenant that is deleted and made again.
