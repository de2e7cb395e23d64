# L28: a catalog that was recovered by an outdated report outranked a survivor's newer one

Area: Joining, replacing and recovering

## How it shows

A survivor runs again after the reports were made, and learns of a new tenant. The operator skips the dry run, and recovers another survivor first. The one that has changed then refuses, as [L24](l24-an-outdated-report-goes-unchecked.md) has it, and asks for new reports. With those, `recover` says "Done" on both, and the tenant is gone although a survivor had it.

## The cause

The first recovery has raised the version of its catalog by a leap. So the new reports make that catalog look like the newest.

## The fix

`recover` saves in `node/origins` what each revived replica was made from, and how it left that replica. While the replica is still just so, it has not run, and the node's report carries its origin. If another survivor has more than the origin, the group is revived again from that survivor, and the first revival is discarded.

The rule covers partitions too, since their terms leap as the catalog's version does. A replica that has run since its revival still outranks the others, as it may have taken writes.

## The tests

`TestRecoverWithNewReportsKeepsWhatTheOutdatedOneLacked` in `test/cluster` is the first case. It was seen to fail without the fix, and passes. `TestARevivedReplicaThatHasNotRunIsComparedByWhatItWasMadeFrom` in `internal/cluster/recovery` checks the plan for a partition. No test on real processes counts a partition's points in this case.

## What it cost

A new file in the data folder, and a new field in the report. A `recover` that is killed just before it saves the file leaves the replica outranking the others, as before.

## What failed first

Nothing.

## How it was attacked

A second reader ran the first case on five real nodes with five replicas, and with points written after the reports were made. The second recovery moved all four partitions to the survivor that had them, and both survivors returned every point.

The reader also suspected that a third round of reports could meet this bug again. It could, which is [L33](l33-a-second-recovery-forgets-the-first.md).
