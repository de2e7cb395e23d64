# L70: a recovery repeated the deletions of a copy of the cluster

## How it showed

We attacked the fix of [L62](bug-l62-the-bucket-forgets-deletions.md). A copy of a cluster ran on the original's bucket, as for a rehearsal, and deleted one tenant's series and another whole tenant. The original was then recovered from one node. Both tenants had 0 of their 100 acknowledged points, though nobody had deleted them there.

## The cause

A copy has the original's ID, and so its folder in the bucket. Its places in the logs and its catalog's versions were ahead of the original's, so `recover` took its deletions for ones that the survivor had missed.

## The fix

Each deletion in the bucket names the node that put it, and that node's peer address. `recover` repeats it only if a survivor knows that node at that address, and the bucket has no marker of a copy. It names the tenants of the others, also in a dry run.

The marker alone would not do, since the operator is told to delete it after a rehearsal. The address alone would miss a copy on a separate network.

## The tests

`TestRecoverRepeatsNoDeletionOfACopyOfTheCluster` in `test/cluster` was seen to fail without the fix, and passes. `TestRecoverRepeatsTheDeletionsThatOnlyTheBucketKnowsOf` still requires that the cluster's own are repeated, and now also tries the marker.

## What it cost

- A deletion that only the bucket knows of is not repeated if its node has joined or moved since the survivors last heard, or while the marker of any move is there. The operator is told to make it again.
- The object has a new field, within cluster version 5.

## What is left

This was found by reading. Each of two clusters on one bucket removes the other's objects, so a recovery may miss a deletion as it did before L62.
`TestACopyOfTheClusterLeavesTheOriginalsDeletionsInTheBucket` in `internal/deletion` shows the removal, and is marked as expected to fail. No fix has been tried.

## How it was attacked

This fix could not tell a copy with the very same addresses from the original, if it had left no marker or that had been deleted. A second reader showed that such a copy still cost two tenants all their points, which is [L80](bug-l80-a-copy-at-the-same-addresses.md). Its fix replaces the rule above: the address and the marker are now only hints to the operator, who chooses. A third reader undid this fix by itself, at its own commit, by having `recover` believe every writer. Its test failed, with 0 of 100 points for both tenants.
