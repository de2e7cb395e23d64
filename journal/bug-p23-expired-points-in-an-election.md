# P23: expired points are returned while the catalog does not answer

**This bug is open.**

## How it shows

In the story `expiry`, a point passes its retention every second while nodes fail. Some complete answers had points that had expired, also at nodes with no fault. No answer lacked a point.
It happens in the second or two of an election in the catalog, and for as long as a node cannot reach the catalog at all. It concerns only points that are yet to be dropped, which were up to 33 s overdue.
Other answers were 1 to 4 s late in hiding a point. We put that down to the rule that the partition's clock must agree too, which lags and stands still in an election, but did not trace it.

## The cause

It is the price of the fix of [S2](bug-s2-old-retention.md). A node that cannot confirm a retention hides nothing, since it may have been raised. It waits only half a second for the catalog.

## The test

`TestAnExpiredPointIsNotReturnedWithoutTheCatalog` in `test/cluster`, and the story itself.

## What was tried

The fix of [P22](bug-p22-an-election-refused-writes.md) ends it as soon as the catalog is back, where it went on for up to two seconds more. Waiting out an election would make one stalled node slow every panel that looks back
further than the retention. Hiding the points could give a short answer, and marking the answer would stop the rules that read so far back. What could work is for the partition's log to say which retention is in force, so that a read needs no catalog.
