# T234: `recover` from a survivor that had missed a resharding hid sealed points, and counted series twice

Area: Joining, replacing and recovering

## How it showed

An outside test of the operator's tools widened a tenant from 8 partitions to 16 while one node of three was down, let all be sealed, and recovered from that node. Complete answers had 4,560 of 8,200 points, and 277 series for 200. A restore from the bucket then stored many points twice.

## The cause

*A point is found only by the layout that placed it.* The partitions went on from their heads, and the catalog from the survivor's, which lacked the span. Nothing read the eight new partitions, and series that had moved among the old ones were counted in both. A tenant that was created meanwhile fared alike, if its first write after the recovery gave it another shard size.

## The fix

`recover` takes the layouts from the bucket along with the blocks (`survivor/layouts.go`). It reads the catalog there, and from cluster version 10 each head also has the spans of its tenants. A layout is taken only if it continues the survivor's.
The revived catalog gets the spans, and the whole record of a tenant that it lacks. The revived partitions get the fences, so that another survivor cannot write by its old copy of the catalog.

## What else was considered

To put each partition's fences into its head is not enough. Heads are written at different times, and a new partition, which has no fence, may be the only one that has sealed since.
The catalog in the bucket needs no new format, but is up to ten seconds old, and cannot be trusted once a copy of the cluster has used the bucket. So both are read.

## What it cost

About 15 bytes in a head for each span of each tenant. Heads that were written before the upgrade was finalized have none, so only the catalog in the bucket speaks for those.

## The tests

`TestARecoveryFindsTheSealedPointsOfLayoutsThatItsSurvivorMissed` has two reshardings, a replaced tenant and two new ones, with that catalog and without. It fails with the program of 1a1dfa2e.
