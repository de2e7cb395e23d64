# Q15: a restore lost the points of a pair's other half

## How it showed

A pair sent 40 points, and a selector that names the replica label read them all. After a backup and a restore, which exited with 0, it read none, and the merged series had the only ones left. For [series that are wrongly taken for a pair](bug-q10-one-sender-taken-for-a-pair.md), what is left out is other measurements.

## The cause

A restore, and a backup of one tenant, copied the merged series unless the tenant [had been resharded](bug-q12-restore-resets-a-pair.md).

## The fix

They always copy the halves as they are stored. The merged series had been kept so that the new cluster would show the same half as the old one. Either half is a right answer, and a lost point is not.

## The tests

`TestARestoreBringsBackThePointsOfBothHalves` in `test/cluster` is the first case, for both kinds of backup. It failed without the fix.

## What it cost

A restored pair takes twice the series and points, as it did in the source, and the new cluster may prefer the other half. A backup of one tenant grows likewise, and an earlier release refuses its halves.

## What failed first

Nothing.

## How it was attacked

No second reader has attacked it yet.
