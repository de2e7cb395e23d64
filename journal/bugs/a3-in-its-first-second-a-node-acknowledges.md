# A3: in its first second a node acknowledges points that have expired

Area: Queries, the UI and the commands

A review of the documents of 1a1dfa2e found it among our limits.

## How it showed

An intake that had yet to hear the cluster's time answered 204 to a backfill from before the retention. Its neighbour answered 400.

## The cause

Points expire by how long the cluster has run. A node that does not know that has no cutoff, and took every point.

**The rule:** where the node cannot tell whether a point would be kept, the answer is 503.

## The fix

Until it has a cutoff, a node answers 503 to a request with a point that has expired by its own clock. To reject the point would lose it if that clock is ahead. Other requests do not wait, and no format changes.

## The test

`TestANodeThatLacksTheClustersTimeAcknowledgesNoExpiredPoint` in `intake`.
