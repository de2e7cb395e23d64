# Z24: a recovery left a deleted tenant's points in the partitions of a forgotten widening

Area: Old copies of the catalog, and late calls

The author of [Z18](z18-forgotten-deletion.md)'s fix suspected this.

## How it showed

In a test of the recovery's plan, a tenant was widened from two partitions to four, and its deletion reached three. The revived catalog knew of neither. The deletion was taken as finished, so the fourth partition would have kept the deleted points for the name's next tenant.

## The cause

A fence did not show whether the deleted tenant or a later one had been widened. To delete on the chance would destroy a later tenant's points.

## The fix

The order in the log shows it. A partition notes the largest fence that the name has when it applies a deletion, and the recovery takes the deletion to cover at least so many partitions.

## The tests

`TestARevivedCatalogLearnsOfDeletionsFromThePartitions` has the first case, which fails without the fix, and a later tenant's widening, which must delete nothing. `TestTracesTellADeletedTenantsWideningFromALaterOnes` reads the order from a log and from a snapshot. We did not run it on real processes.

## What it cost

A report has one more field, and so has the snapshot from cluster version 4. Before that version the order is known only until the next snapshot.

## What failed first

Nothing.

## How it was attacked

A second reader saw the first case fail without the fix, and read for a fence that is wider than its tenant's deletion, which would let a recovery delete a later tenant's points. There is none, since a deletion widens itself to every fence that it meets. No other case was run.
