# T1303: a copy at another address replaces the heads of its stopped original

Area: Storage, backups and imports

## What went wrong

A copy of a cluster that runs on its stopped original's bucket takes that over, so `restore --from-bucket` lacks what the copy has deleted, and exits with 0. The original has all its points when it returns, but marks its answers. Give a copy its own copy of the bucket.

## How it showed

An outside check of the promises found it. A copy of a stopped node ran on its bucket, and deleted a metric. A restore from that bucket then gave 0 of 1,000 points, and exited with 0. The original still had them all, and marked its answers when it returned. 1a1dfa2e does the same. The story `shared-bucket` in `test/promises` fails on it, for D12.

## The cause

A node that has moved and meets no other process seals after 40 seconds. That was [chosen](../one-head-in-the-bucket.md) because recreated containers sealed nothing.

## Two histories

In one, a container is recreated at another address, and a team deletes a metric. A restore from the bucket must lack it. In the other, a copy starts at another address while the original is stopped, and deletes the metric. A restore must have it. The folder and the bucket are the same in both. No second reader has checked this.

## What was considered

By reading only. To seal nothing until an operator speaks is safe in both, but brings back the containers' fault. To do so only where the cluster secret has changed too would pass the story, but a copy may keep its secret, and a redeployment may change it. To set the inherited head aside brings back a moved node's deleted points. A restore that exits with 3 beside `CLUSTER/shared` would do so for every cluster whose node has moved.

## The second reader's verdict

The argument holds while the original stays stopped: the folder and the bucket are the same, and no restore can give the right points in both histories. It does not show that no fix is possible, since sealing nothing until an operator speaks, or exiting with 3, avoids the silent wrong answer in both, at a cost. So this is a trade-off, and the bug rightly stays open.

## What fixed it

The two histories differ only in whether the deletion should count, so [it is refused](../open-recoveries.md) with 409 while `CLUSTER/shared` exists. So is the deletion of a tenant. A copy still seals into the heads, which only adds its own points. `TestANodeAtANewPlaceTakesNoDeletionUntilTheMarkerIsRemoved` and `TestANodeThatHasMovedSealsIntoTheBucketAndCostsItsOriginalNoPoint` show the refusal and the way on.
