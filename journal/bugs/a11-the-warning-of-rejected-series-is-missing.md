# A11: the warning of rejected series is missing at a node that is behind, and in remote read

Area: Queries, the UI and the commands

## What went wrong last

The warning `rejected:` is missing after a recovery of a catalog that had missed the rejection. Answers then lack the rejected series without saying so.

## How it showed

A node was cut off from the catalog, and another rejected a series with 400. The first went on giving complete answers without the warning. A remote read never had it, nor `expired:`.

## The cause

Rejections are kept in the catalog, and a query went by its node's copy. **The rule:** before a sender is told to drop a point, every node that can give a complete answer must be bound to learn of it.

## The fix

Retentions had that problem solved, so rejections now go the same way. Most replicas of the tenant's first partition have the rejection before the 400 is sent. A query's probe then shows that its node's catalog is behind. The node catches up, or else marks the answers of that tenant incomplete.

A remote read has both warnings in the header `X-Tidemark-Warning`. To refuse it, as an incomplete one is refused, would keep a tenant from ever exporting those hours.

## What it costs

A rejection gets 503 in place of 400 while its tenant's first partition has no majority. The answer to `catalog.retention` has one more field, which the last release passes over.

## After a restore

A backup has the rejections in its catalog, but a restore works through the API, which had no way to set them. It now posts them to `/admin/tenants/{id}/notes` before any point.

## The tests

`TestANodeThatHasMissedARejectionMarksItsAnswers` and `TestARemoteReadHasItsWarningsInHeaders` in `test/cluster`. `TestARestoredTenantStillWarnsOfItsRejectedSeries` has the restore.

## What fixed it

`recover` takes the rejections of the bucket's catalog, as it does its revocations. `TestARecoveredCatalogTakesTheRejectionsOfTheBuckets` demands the warning after the loss is accepted, as the marked test did.

Without a bucket there are two histories with the same disks: the lost nodes rejected a series, and they did not. So every tenant's answers are marked while [the recovery is open](../open-recoveries.md), and a restore of a backup brings its rejections. To accept the loss is to accept that of the warning too. `TestARecoveredCatalogThatMissedARejectionMarksItsAnswers` demands the mark, which release 0.4.0 gave too in that history.

## Whether it has a fix

Second reader, 2027-01-10. **Nothing is left to list.** With a bucket the warning comes back. Without one, the two histories have the same disks, and the mark of the open recovery is true in both. It ends only when the operator accepts that what the lost nodes knew is gone.
