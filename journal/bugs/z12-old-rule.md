# Z12: a rule that was deleted or edited went on paging at a node that was split from the catalog

Area: Old copies of the catalog, and late calls

## How it showed

A rule was deleted, with 202, while the leader of its partition could not reach the catalog. The sender that it watched was shut down, and the rule paged. Outside a test this needs five nodes or more, and a split.

## The cause

Rules must go on without the catalog, and the 202 said only that the catalog had the change.

## The fix

An edit or a deletion now waits for `Catalog.Bind` on the group's partition, as a change of lateness does since [Z6](z6-old-lateness.md), and gets 503 without it. A repeated deletion no longer finds the group, so it waits for all of the tenant's partitions before it answers 404. A new group waits for nothing, since it has no old definition. Stopping the rules of a leader that is split from the catalog would have missed real pages.

## The tests

`TestADeletedOrEditedRulePagesNobody` is the first case, [made stricter](../changed-fault-tests.md#old-copies-of-the-catalog-and-late-calls). Both its halves paged without the fix, and pass now.

## What it cost

An edit or a deletion takes one more round trip, and has the partition's nodes save their copies of the catalog at once. We did not measure that with a large catalog. It gets 503 after eight seconds if the partition has no majority, although the change is made. It needs cluster version 3.

## What failed first

Nothing: the first version passed.

## How it was attacked

The test repeats the request while the split lasts, since a 404 for the repeat would have told the client that the rule was gone.

A second reader deleted the group during the split, got 503, and posted a new definition under its name. That got 202, and the old rule paged: see [Z20](z20-rule-deleted-and-posted-again.md).
