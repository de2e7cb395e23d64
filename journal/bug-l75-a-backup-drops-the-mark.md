# L75: a backup drops the mark of a recovery

**This bug is open.** It is what is left of [L55](bug-l55-a-recovery-leaves-short-answers.md), and was found by attacking that fix.

## How it showed

A partition was reset, and nobody accepted the loss, so its tenant's answers were marked. A backup then said that it held all that had been acknowledged. Restored into a new cluster, it gave 198 of 400 series in an answer that called itself complete.

## The cause

The time of a recovery is kept by the partition. A restore sends points, settings and documents to a cluster of any shape, and nothing that it can send sets that time.

## What is left to try

No fix has been built. Recording the recovery in the new cluster's partitions would mark other tenants too. A time in the tenant's settings, which a restore sets and the engine treats as a recovery, would not.
That is a new setting. A restore from the bucket would also need the time to be saved there.

## The tests

`TestABackupKeepsTheMarkOfALossThatNobodyHasAccepted`, a slow test in `test/cluster`, shows it, and is marked as expected to fail.
