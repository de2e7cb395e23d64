# Z14: a replica that missed a longer lateness pages falsely if it comes to lead without the catalog

**This bug is open.**

## How it shows

A node is away while `lateness_seconds` is raised, with 200. It comes back, reaches its partition's other replicas but none of the catalog's, and is made leader. A sender that is within the new lateness then pages. By reading, the same leader lets an equally old intake store a pair by the old `ha_replica_label`. Outside a test this needs more than five nodes, and a split that no relay gets round.

## The cause

The fix of [Z6](bug-z6-old-lateness.md) waits for the leader and most replicas, so that one dead node does not block changes. Nothing tells the remaining replica that it has missed one.

## The test

`TestALeaderThatMissedALongerLatenessPagesNobody`.

## What is planned

Put the catalog's version into the partition's log when a change is bound, and have a leader whose copy is older fetch the catalog from another replica before it evaluates. We have not tried it.
