# L3: a damaged or old disk that was over half full never refilled

Area: Joining, replacing and recovering

## How it showed

A node whose disk was 60% full put its data aside, fetched it all again beside that, and filled up with none of its 8 replicas.

## The cause

What had been put aside was deleted only once no group was moving, which took room for two copies of everything.

## The fix

Each discarded replica is deleted as soon as its group's move is complete, which means that three other replicas have it all. The rest goes when nothing moves, as before. A node also receives only as many snapshots at once as fit on its disk.

## The tests

`TestADiscardedReplicaIsDeletedAsSoonAsItsGroupHasMovedOn` was seen to fail on 18c2b0d, and passes. The first case, on a tmpfs that was 60% full, was run again and refills.

## What it cost

Nothing. One replica still had to fit beside what was put aside, until [L41](l41-one-replica-does-not-fit.md) was fixed.

## What failed first

Deleting replicas one by one was not enough for the first case. All eight snapshots arrived at once and filled the disk between them, so no move ever completed. Letting one through regardless of room failed too: it took the last of the space, and a learner on a full disk is sent no entries.

## How it was attacked

The test stalls one partition, and requires that its old replica alone is kept.

A second reader ran the first case with a single partition. It never refilled, which is [L41](l41-one-replica-does-not-fit.md).
