# W57: a revived catalog forgets the gap of a rule that has just moved

**Part of this bug is open.**

## How it showed

[W44's page](bug-w44-a-gap-is-forgotten.md) suspected it from the code, and a test showed it. A recording rule with a hole was moved to another group. The catalog was lost before it had finished the old revision, and was revived.
An alert that counted the metric's points over two hours paged for the hole in its next window.

## The cause

A gap reaches the catalog with the change that finishes its rule's last revision. A revived catalog had no superseded revisions, since the partitions may have finished and forgotten them.
So the readers no longer asked the old group, and its next Define dropped the gap.

## The fix

A revived catalog keeps its superseded revisions, and they are finished as usual, with their gaps. [W25's second fix](bug-w25-an-edit-without-a-kept-revision.md) did that for the groups that still exist, which covers the first case.
Those of a deleted group are now kept too. A partition that has finished and forgotten the group would evaluate its windows again, so they are dated to the deletion, and have none left there. One that still knows the group goes on where it was.

## What is left

The lost catalog may have taken the gap after the copy was made, and the partition may have dropped it since, because the group was deleted or edited again. Then no survivor has it, so nothing that a recovery does can bring it back.
Only another place for every such gap, in a new format, would help. That was not built.

## The tests

`TestAHoleIsRememberedThoughTheCatalogIsRevivedAsItsRecorderMoves` in `ruler` has four cases. Three fail if the revisions are dropped, and the one that is left is marked as expected to fail.
`TestEachBreachOfARevisionThatARevivedCatalogKeepsPagesOnce` misses its pages if the revisions are dropped, and repeats them if they are not dated. Both revive a copy by the code that `recover` uses, and run no real processes.

## What it cost

No format. The revisions take their room in the catalog until they are finished, as they would have without the loss.

## What failed first

Nothing.

## How it was attacked

A second reader saw the tests fail both with the revisions dropped and with them not dated. In the simulated world they then edited and deleted a group in a hold: its recorder was relabelled, renamed, replaced or made faster, under an alert on its absence in the same group or another.
They revived the catalog in the hold, twice over with a restart, and after the partition had finished the group. They also moved a recorder out of a deleted group, and revived the catalog during a later hold that hid a true absence.
Each time the pages were those of a run without a recovery, and every revision was finished. They ran no real processes.
