# Q15: a restore lost the points of a pair's other half

Area: Queries, the UI and the commands

## How it showed

A pair sent 40 points, and a selector that names the replica label read them all. After a backup and a restore, which exited with 0, it read none, and the merged series had the only ones left. For [series that are wrongly taken for a pair](q10-one-sender-taken-for-a-pair.md), what is left out is other measurements.

## The cause

A restore, and a backup of one tenant, copied the merged series unless the tenant [had been resharded](q12-restore-resets-a-pair.md).

## The fix

They always copy the halves as they are stored. The merged series had been kept so that the new cluster would show the same half as the old one. Either half is a right answer, and a lost point is not.

## The tests

`TestARestoreBringsBackThePointsOfBothHalves` in `test/cluster` is the first case, for both kinds of backup. It failed without the fix.

## What it cost

A restored pair takes twice the series and points, as it did in the source, and the new cluster may prefer the other half. A backup of one tenant grows likewise, and an earlier release refuses its halves.

## What failed first

Nothing.

## How it was attacked

A second reader restored 100 series that each had three senders and an unlabelled one, under a replica label of the tenant's own, with `max_series` just reached. From both kinds of backup, and after a second restore, all 8,100 labelled points were there and no counter was reset. The merged series had 4,400 points in the source and 4,200 after one of the restores, which we put down to the other order of preference. A restore into a cluster that is not yet finalized was not tried.
