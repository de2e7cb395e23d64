# E524: a node that misses a promotion acknowledges samples that are lost

Area: Joining, replacing and recovering

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** A rare combination
- **Promise:** B6, B10

An old cluster's node is cut off from its catalog, and misses a promotion. Samples that it acknowledges after the gap is filled never reach the new cluster, whose answers are complete.

## The cause

Only the intake refused a standby's writes, by its own copy of the catalog, and the new cluster waited 12 s for it.

## The fix

The partitions refuse the write, whatever its node knows. A yield is answered only once each has logged the tenant's new epoch. See [Fencing by epochs](../fencing-by-epochs.md).

## The tests

`TestANodeThatMissesAPromotionAcknowledgesNothingAfterTheGap` and `TestALogRefusesTheWritesAndDeletionsOfAnEarlierEpoch`.
