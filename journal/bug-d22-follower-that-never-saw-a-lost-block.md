# D22: a replica that never saw a lost block adopts no later list

**This bug is open,** in part. It was left by the fix of [S10](bug-s10-dropped-on-the-leaders-word.md).

## How it shows

The bucket loses a block before one replica has seen it, and nobody has a copy of the block. That replica stays at its old list and keeps its own files, which now have the only copy of those points.

- If it came to lead, and a block of its old list had been merged and deleted meanwhile, it sealed nothing, and could not give the block up either. This is fixed.
- While it follows, its files grow. If the operator gives the block up, it adopts the next list and drops them, so points are gone that could have been saved. This is open.

## The cause

A replica drops nothing until it has seen every new block. Its only way on was to go back to its own list, which takes a leader whose list is still whole.

## The fix

A leader that can do neither adds to the logged list what it can still read of its own list, and seals its own files again. It then adopts that list, and no other, without having seen the lost block. The block stays in the list, since nothing shows that it had no other points. So reads of it are marked until it is given up, which then loses nothing that this replica had.

## The tests

`TestALeaderThatNeverSawALostBlockSealsAndSavesItsPoints` in `shard` failed without the fix. `TestAReplicaKeepsItsFilesIfTheListThatWouldSaveThemIsNotAccepted` checks that the attempt alone drops nothing. `TestGivingUpABlockLosesNoPointThatAFollowerStillHas` is marked as expected to fail.

For a trial, the simulation of three replicas took this way at every second chance, about 800 times in all, with and without deletions. No answer was wrong. One seed of 90 did not finish compacting within its 1,000 steps. Eight more runs of that seed did, from as many as 931 blocks, so we put it down to the copies that pile up when the way is forced.

## What it cost

The points that were not lost are stored twice until their blocks are merged. No format has changed.

## What is left to try

Nothing was written for the follower. It could build the same list, have another replica witness its new blocks, and send it to the leader by a new call. A follower with the wrong bucket must not keep building it, and giving up must wait for it.

## How it was attacked

No second reader has attacked it yet.
