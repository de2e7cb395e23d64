# D57: a delta in a deleted one's place still got 400 if a snapshot had brought the deletion

Area: Checking the fixes

## How it showed

We found it by attacking the fix of [Q41](q41-a-delta-after-a-deletion-got-400.md). A node counts a delta as leader, falls behind, catches up from a snapshot in which that series is deleted, and leads again. Another delta for that millisecond then counted, and got 400.

## The cause

Origins belong to the node, and the last deletion to the replica. A replica that is opened anew knew of no deletion, just as before the first one, so the old origins matched again.

## The fix

Until it applies a deletion, a replica gives a random number in its place, which it draws when it is opened.

## The test

`TestADeltaThatTakesThePlaceOfOneThatASnapshotLacksIsAcknowledged` in `internal/intake` got 400 without the fix. It stands in for the snapshot by opening the replicas empty.

## What it cost

A leader goes by the value for deltas from before its replica was opened. The leader has changed in between, for which [Y9](y9-deltas-of-one-series.md) says so already.

## What failed first

Nothing.

## How it was attacked

A second reader played the case on three real nodes, with a real snapshot. The leader counted a delta for each of four tenants, and was then cut off for eleven minutes. Meanwhile one tenant's series was deleted, a second's was deleted for the second time, a third tenant was deleted and made again, and the fourth was left alone.
The node caught up from a snapshot and led again. The first three tenants' new deltas for that millisecond got 200 and counted. Their retries got 200, and deltas with yet another start time or value got 400. The fourth's retry got 200.
A further deletion and a further rebirth at that node changed nothing of this. With the random number taken out, the new deltas of the first two tenants got 400, though they counted.
The answers were also right in a second run, after the last part of Q41 had been fixed.

By reading, the deletions that `recover` repeats do not change the number. They need not, since they are written while the node is stopped, and it starts without origins.
