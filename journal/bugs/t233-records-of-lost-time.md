# T233: after `recover`, recording rules wrote wrong values over the lost time, and a restore could not put the true ones back

Area: Joining, replacing and recovering

## What went wrong last

What a rule recorded over a recovery's lost time stays wrong if its group or its input changes before the restore, or if it reads its own output or records native histograms. An interrupted restore is such a change of input. After a change of input, or an edit in the lost time, the backup's own records are still put back. The restore exits with 3, and names the metric, or the tenant where the backup has other values. Deleting that time of the recorded metrics, and then `rules replay --record`, mends those whose group or input has changed.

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

*A restore deletes or ends only what it has proven to be wrong, and has the replacement for. It is safe to interrupt and to run again, and it names what it has replaced.* The first value stays, so a deletion must precede its replacement, and a restore that is killed between the two leaves a hole.

## The second fix

*The node that evaluates a window says whether it is provisional. A restore goes by that, and by what is stored.*

- With its first window after a recovery, a group logs that window's time (`provisional_from`). Nothing earlier is ever touched, which rules out T840. An edit of the group moves that time up to the edit, which rules out T842.
- A rule's span ends where it stops reading the time before the recovery. Once the loss is accepted, it ends with the backup.
- The restore holds back the backup's records of that span, and loads all else. Metric by metric, inputs first, it then works out what should be stored: the backup's value, or else what the rule gives now (`ruler/replay/mend.go`).
- Only the windows from the first to the last that differ are deleted, 256 at most at a time, and with their replacement in memory. An interrupt waits for the write. A window in which the rule fails keeps what it has. After a kill, a second run sees the hole as a difference and fills it, which rules out T841.
- It deletes nothing where a metric also has points between its windows, or where an answer warns of expired input. It names that metric, and exits with 3.

To leave the lost windows unwritten would have been less code. But alerts on recorded series would miss the time that senders make up, and a long range would still be wrong after the recovery. One log entry that replaces a range would close the last gap, of one write's time. It was not built, for lack of time.

It costs a field in the rule state, from cluster version 10. No page is delayed. Such a restore waits up to two minutes for running groups, keeps the backup's records of the span in memory, and makes a deletion for each metric that differs. A rule that reads a range of that metric in that very moment finds it short.

## The proof that the second fix lacked

That fix still took today's evaluation for the truth. So it deleted records whose input had been deleted ([T1160](t1160-a-restore-deleted-records-of-deleted-input.md)), recorded a deleted series anew ([T1161](t1161-a-restore-recorded-a-deleted-series.md)), and recorded the lost time by a former rule ([T1165](t1165-a-restore-recorded-by-a-former-rule.md)).

*A record is proven wrong if its rule gives it without the restored points, and something else with them.* The restore now also evaluates the rules before it loads any point (`ruler/replay/proof.go`). A series that this survey does not reproduce gets the backup's records and keeps its others, and its metric is named.

| Option | Why not |
|---|---|
| Trust a rule that reproduces the backup's records | It does so in T1160, whose deleted series began after the recovery. |
| Leave a tenant alone that has had a deletion | The catalog forgets a deletion once every replica has it, and a sender's points are no deletion. |
| Put back only the backup's records | A rule over 30 days would stay wrong from the backup to the restore, after every recovery. |

All three were judged by reading. The survey doubles the mending's queries, and the loading of points waits for it. A second run no longer finishes all of an interrupted one, since the points are partly back by then, and a killed run's hole looks like a team's deletion. It puts back the backup's records, and names the rest.

The same outside test saw one window stay unmended where two groups wrote a metric. Our first guess was that the span began with the later of their first windows. By reading, that does lose a window, so it now begins just after the last one that is not provisional. But the window still stayed: its value was a Unix time, wrong by one second, which passed for rounding. A backup's values are now compared exactly. `TestASpanHasTheFirstWindowOfEachGroup` and `TestABackupsValueIsComparedExactly` show the two.

## What is left

Records stay as they are for a group that was edited after the recovery, a rule that reads its own output, native histograms, `ALERTS`, and a recovery before the upgrade is finalized. Of two recoveries, only the later is mended. For an edited group, the ruler could say which of its rules are unchanged. If two groups write one metric and one was a whole window ahead, the other's earlier windows stay. A survey that the cluster kept would let a second run finish the first.

A deletion while the restore ran was at first noticed only if a rule's selector had fewer series than at the survey, so records were made from what was left of a series. The catalog now counts the beginning and the end of each of a tenant's deletions, and the mending trusts its rules only while that count has risen by its own alone. So a deletion of any other metric stops it too, with exit 3. `TestARestoreKeepsRecordsWhoseInputHasBeenDeleted` has the case.

## The tests

`TestARestoreMendsWhatRulesRecordedWithoutTheLostPoints` and `TestARestoreFromTheBucketMendsWhatRulesRecordedAfterAReset` compare six recorded metrics with their expressions, in every window up to the present. `TestMendingSparesASendersPointsAndWhatWasRecordedBeforeTheLoss` and `TestARestoreKeepsWhatRulesRecordedAndTheManualsStepsMendIt` guard against T840 to T842.

## What fixed it

[Rules owe the lost time](../rules-owe-the-lost-time.md). Nothing is recorded without the lost points, so both earlier fixes are gone. `TestALossThatIsRestoredOnlyDelaysRecords` is the oracle, and `TestRulesRecordTheLostTimeOnceItIsRestored` plays the edited group on real processes.
