# T233: after `recover`, recording rules wrote wrong values over the lost time, and a restore could not put the true ones back

Area: Joining, replacing and recovering

Harm: Wrong answers

**This bug is open.**

## Known issue

After `recover`, recording rules write wrong values over the lost time, and a restore does not put the true ones back. It names the tenant and exits with 3 where the backup has other values. Deleting that time of the recorded metrics, and then `rules replay --record`, mends them.

## How it showed

An outside test of the operator's tools recovered from a node that had been down for a minute, and restored a backup a minute later. The raw points came back. A recorded rate stayed 0 where it had been 8, and a recorded maximum stayed frozen, in complete answers. The restore exited with 3, with advice about senders' labels.

## The cause

*Nothing that a rule has recorded from a half-restored state may last.* The group went on from the survivor's state, and evaluated the lost windows without their points. A restore needs a running cluster, so it came second, and the first value stays.

## The fix that was undone

Commit 27a33830 has it, and worked as follows.

A restore into a cluster that has been recovered compares the rules' output there with the backup's, by sums over short slots of time (`backup/records.go`). From where they part, it deletes that output and stores the backup's. It then replays the windows that the backup lacks, up to the last one that reads a restored point.

Only what rules can write again is deleted. A metric with a point between its groups' windows may be a sender's, and is named and left alone. Nothing is deleted if any of the backup is unreadable, or before the replacements are on the local disk.

## What else was considered

All by reading. The ruler could owe those windows until the loss is accepted, but every alert that reads a recorded series would then wait for an operator. It could skip them, but a survivor that lost nothing looks the same as one that did, and would get a gap over the time that its senders make up.
A restored point could replace a stored one. That changes what every replica applies, and mends neither a series that should not exist, as from `or vector(0)`, nor the windows after the backup's last.

The refusals of the writes do not say where the two part: one names a single point, and a point is not compared with a block that is only in the bucket.

## What that fix cost

No page is delayed, and no format changes. Such a restore reads the tenants' partitions once and the backup twice, and waits for up to three minutes. The replaced points are missing for some seconds, which a rule that reads a range of them can see. Until the restore, the wrong values are served in marked answers.

## Why it was undone

An outside test of the fix showed, before any release had it, that it destroyed right data. It undid a team's correction ([T840](t840-a-restore-undid-corrected-records.md)), left a hole when the replay failed or was interrupted ([T841](t841-a-restore-left-records-deleted.md)), and recorded the past by a rule's later text ([T842](t842-a-restore-recorded-by-a-later-rule.md)). That is worse than this bug, which leaves the raw points whole. The wrong guesses were that a difference from the backup proves a value wrong, and that rules can always write their output again.

*A restore deletes or ends only what it has proven to be wrong, and has the replacement for. It is safe to interrupt and to run again, and it names what it has replaced.* No narrower version was built. The first value stays, so a deletion must precede its replacement, and a restore that is killed between the two leaves a hole. Left to try: one log entry that replaces a series' points in a range, and a record of which windows were evaluated without lost points.

Now the restore only names the tenant (`backup/records.go`), and the manual has the steps that mend it.

## The tests

`TestARestoreMendsWhatRulesRecordedWithoutTheLostPoints` and `TestARestoreFromTheBucketMendsWhatRulesRecordedAfterAReset` are marked as expected to fail. They compare six recorded metrics with their expressions, in every window up to the present. `TestARestoreKeepsWhatRulesRecordedAndTheManualsStepsMendIt` does so after the manual's steps, and passes.
