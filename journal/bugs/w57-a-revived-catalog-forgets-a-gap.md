# W57: a revived catalog forgets the gap of a rule that has just moved

Area: Rules and the pager

## How it showed

[W44's page](w44-a-gap-is-forgotten.md) suspected it from the code, and a test showed it. A recording rule with a hole was moved to another group. The catalog was lost before it had finished the old revision, and was revived.
An alert that counted the metric's points over two hours paged for the hole in its next window.

## The cause

A gap reaches the catalog with the change that finishes its rule's last revision. A revived catalog had no superseded revisions, since the partitions may have finished and forgotten them.
So the readers no longer asked the old group, and its next Define dropped the gap.

## The fix

A revived catalog keeps its superseded revisions, and they are finished as usual, with their gaps. [W25's second fix](w25-an-edit-without-a-kept-revision.md) did that for the groups that still exist, which covers the first case.
Those of a deleted group are now kept too. A partition that has finished and forgotten the group would evaluate its windows again, so they are dated to the deletion, and have none left there. One that still knows the group goes on where it was.

The lost catalog may also have taken the gap after the copy was made, and the partition may have dropped it since, because the group was deleted or edited again. From cluster version 7 the partition remembers such a gap, by its group and rule, even once the group is gone.
A revived catalog that has the rule, in any revision, names it. The group's next Define takes it back, readers find it meanwhile, and it is handed over again if its revision is finished again.

A copy that is older than the rule cannot name its gap, so the gap carries its metric too. Each second, a partition's leader hands the catalog the former gaps that it lacks and that no group is about to take back.
What the rule read is not known then, so readers take all that it recorded in the gap for doubtful.

Nothing tells a reader that its metric was ever recorded, or where, so it could page before that handover. A revived catalog therefore lists all partitions as awaited, and a leader takes its own off the list once it has handed over all its gaps.
That includes those which are still in their groups. A group that reads any series waits while one of its tenant's partitions is listed. Its queries need each of those anyway, so a partition that stays down holds no other tenant.

The revived catalog may lack a resharding too, and with it the recorder's partition. A query learns of that from the tenant's older partitions. Its answer is then dropped, and the group waits for the new partitions as well.
A group that the catalog lacks is not removed before the handover, if its gaps might not fit among the 2,048 that a partition remembers. From version 8 a hash stands for a metric whose name has over 512 bytes.

## What is left

A gap that its partition has lost or forgotten too is gone. That is the open bug [W93](w93-a-gap-that-no-survivor-has.md).

## The tests

`TestAHoleIsRememberedThoughTheCatalogIsRevivedAsItsRecorderMoves` in `ruler` has four cases. Three fail if the revisions are dropped, and the fourth without the former gaps.
`TestAHoleIsRememberedThoughOnlyTheLostCatalogHadIt` takes the copy before or after the move, edits or deletes the group, and restarts from snapshots. Three of its four cases fail without the former gaps.
`TestAHoleIsRememberedThoughTheRevivedCatalogNeverHadItsRecorder` fails without the last handover.
`TestAReaderThatOutlastsARecoveryWaitsForTheGapOfARecorderThatDidNot` pages without the waiting, and `TestTheRulesThatWaitForLostGapsGoOnOnceThoseAreHandedOver` shows that it ends and loses no page.
`TestEachBreachOfARevisionThatARevivedCatalogKeepsPagesOnce` misses its pages if the revisions are dropped, and repeats them if they are not dated.
`TestAReaderWaitsForTheGapsOfAPartitionFromAReshardingThatTheRevivedCatalogLacks`, `TestALostRecorderKeepsItsGapUntilTheHandoverIfItsPartitionHasNoRoomForIt` and `TestARevivedCatalogGetsBackTheGapOfAMetricWithALongName` each fail without their part of the fix. In the first, the world stands in for the query that learns of the resharding.
All revive a copy by the code that `recover` uses, and run no real processes.

## What it cost

The rule state's `former_gaps`, a gap's `metric` and the catalog's `lost_by`, `gaps_awaited` and `handed_by`, from cluster version 7. After a revival no rule runs until the leaders of its tenant's partitions have given their gaps. At first only the catalog could take those, which was [W90](w90-rules-wait-for-a-revived-catalog.md). The revisions take their room in the catalog until they are finished, as they would have without the loss.

## What failed first

Nothing.

## How it was attacked

A second reader saw the tests fail both with the revisions dropped and with them not dated. In the simulated world they then edited and deleted a group in a hold: its recorder was relabelled, renamed, replaced or made faster, under an alert on its absence in the same group or another.
They revived the catalog in the hold, twice over with a restart, and after the partition had finished the group. They also moved a recorder out of a deleted group, and revived the catalog during a later hold that hid a true absence.
Each time the pages were those of a run without a recovery, and every revision was finished. They ran no real processes.

That was before the former gaps. Another reader undid the remembering, the taking back and the last handover, and a test failed each time. None failed for a hole that is noted before a gap that was taken back, so they added `TestAHoleIsRememberedThoughAnEarlierOneIsNotedAfterIt`.
By their reading the handover ends after one change, since the catalog covers all that it is given. The exception is a revived copy from before version 7 was finalized, which forgets what has no room: beyond 600 gaps it is sent a change each second until that is finalized again. They ran no real recovery.

A third reader saw both tests of the waiting fail without it, and found [W90](w90-rules-wait-for-a-revived-catalog.md). They added `TestRulesGoOnAfterASecondRecoveryWhileGapsAreAwaited`, whose awaited partition has no rules.
On real nodes they played the checker's stories `recover` and `recover-reset`. The second held. The first [failed for one page](../failures-without-a-cause.md#a-page-with-the-start-of-a-later-spell), of an alert that the rule had raised. In both, the saved catalog's list of awaited partitions was empty about three seconds after it appeared. A revived catalog of version 6 has only its unit test.

A fourth twice revived, on real nodes, a copy from before a resharding from two partitions to eight. The catalog got the gaps of the lost recorders both times. In one run a rule's query learnt of the resharding first, and its answer was dropped. [W90's page](w90-rules-wait-for-a-revived-catalog.md#how-it-was-attacked) has the setup.
