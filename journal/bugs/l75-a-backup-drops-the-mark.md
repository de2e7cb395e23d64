# L75: a backup dropped the mark of a recovery

Area: Joining, replacing and recovering

It is what was left of [L55](l55-a-recovery-leaves-short-answers.md), and was found by attacking that fix.

## How it showed

A partition was reset, and nobody accepted the loss, so its tenant's answers were marked. A backup then said that it held all that had been acknowledged. Restored into a new cluster, it gave 198 of 400 series in an answer that called itself complete.

## The cause

The time of a recovery is kept by the partition. A restore sends points, settings and documents to a cluster of any shape, and nothing that it could send set that time.

## The fix

Recording the recovery in the new cluster's partitions would have marked other tenants too. So the time goes into a setting of the tenant, `restored_loss_at`, which the engine treats as a recovery of all the tenant's partitions.
The same `loss_accepted_until` ends it. Being a setting, it is in the next backup too.

A restore learns the time from each archive's snapshot, which had it already. A backup of one tenant has no snapshots, so its manifest now has the time, and for `restore --from-bucket` so have the partition's documents.
The restore sets the mark only if the source had not accepted the loss, and never lowers one that is there. It adds none for the recoveries of the very cluster that it restores into, whose partitions have theirs.
If the new cluster's defaults accept losses of that time, the tenant gets the source's `loss_accepted_until` as its own, or the mark would be hidden from the start.

A node with an old catalog errs towards the mark of a recovery, but would have missed this one. So the setting is bound as a retention is ([P23](p23-expired-points-in-an-election.md)): most voters of the tenant's first partition have it before the restore ends,
and a probe tells a node that it is behind. One that then cannot reach the catalog learns from those voters that it lacks a mark, and marks its answers.

An export needed nothing. It is a remote read, which fails while either kind of mark stands.

## The tests

`TestABackupKeepsTheMarkOfALossThatNobodyHasAccepted`, a slow test in `test/cluster`, is the first case, which failed before the fix. It now also restores a backup of the restored cluster. Two tests beside it restore the bucket, and one tenant into a cluster that has accepted its own losses.
`recovery_test.go` in `query` holds both kinds of mark to the same bounds, and `TestACopyThatLacksARestoredLossCannotVouchForAnAnswer` in `catalog` has the node that is behind. One older test now [accepts the loss](../changed-fault-tests.md#a-restore-brings-the-mark-of-a-reset) first.

## What it cost

Cluster version 6, for the setting and three fields of JSON. A restore that has a mark to bring into an earlier cluster says so and exits with 3. Before that version is finalized in the source, only a full backup has the time.
The restored tenant's history is marked, and its remote reads fail, until somebody accepts the loss there. The mark names all its partitions, since the series have been spread anew.

## How it was attacked

A second reader gave a query a catalog that had missed the restore, and found [L85](l85-an-old-acceptance-hides-a-restored-loss.md). With the restore's setting of the mark taken out, the test of one tenant waited in vain for it.
That reader also ran all eight tests that both recover and restore, which pass. Neither `test/e2e` nor `tidemark-lab verify` runs `recover`, so their restores have no mark to bring.

The rest was judged by reading. An interrupted restore leaves no mark, but fails, and lacks other points too. A backup of one tenant from a cluster of version 5 brings no mark and does not say so. The guide has that limit.

## A cluster that is lost just after its recovery

The documents are saved every ten seconds, but a list of blocks is saved at once. So a cluster that was lost in between could leave points with the recovery's holes in its bucket, and no mark.
From cluster version 7 each saved list has the time too, and a restore takes the latest that it finds. The points and their mark are then one object. It costs one field.

`TestPointsThatWereSealedAfterALossBringItsMark`, a slow test in `test/cluster`, puts the earlier documents back beside such a list. Without the fix the restored answer calls itself complete.

If the cluster is lost before it has saved either, the bucket has of that partition just what it had before the recovery. A restore then gives every point that was sealed, as it would have then, and the recovery has taken nothing from it.

A second reader kept the restore from reading the time in the lists, and saw that test fail. The second checker's story `recover-marks` kept every promise with seed 9641.
