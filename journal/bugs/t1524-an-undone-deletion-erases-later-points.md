# T1524: a restore from the bucket applies an undone deletion to later points

Area: Storage, backups and imports

## What went wrong

`restore --from-bucket` can lack a series' points from after its deletion, and exit with 0, if the cluster had an earlier recovery and all nodes have since started from disks older than that deletion. 1a1dfa2e restored them.

## How it showed

An outside test of the operator's tools found it on real processes, at b21bbbbe. It showed in two runs of two, and is a regression from the fix of A49.

1. A recovery sets points aside in the bucket, so deletions go to `kept-deletions`.
2. The disks are copied, elections follow, and a series is deleted without an end.
3. All nodes start from the copies. The series is written again, and sealed.
4. A restore from the bucket into a new cluster gives none of the 500 points that the cluster served. 400 of them were written after the deletion.

It does not show without the deletion, or without the earlier recovery.

## The cause

From reading: `lackedBy` in `backup` orders by term and index. The kept deletion has the abandoned fork's higher term, so it is applied to the live head too.

## What has been tried

No fix has been tried. The fix of A49 stays: that bug brought deleted points back after one recovery, and this one takes a second disaster and does not change the bucket.

## What fixed it

[A recovery is a state with an end](../open-recoveries.md). No deletion is kept any more, and a list obeys only its own tombstones. Those that release 0.4.0 kept never apply to the head of the log that went on. `TestARestoreGivesEverySealedPointButTheDeletedThroughAnyHistory` and `TestADeletionTakesOnlyItsOwnPointsOutOfAnEarlierList` cover the two.
