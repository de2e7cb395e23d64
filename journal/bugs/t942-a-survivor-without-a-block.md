# T942: a survivor that went down before a partition's first block did not go on from the bucket

Area: Joining, replacing and recovering

## How it showed

An outside test of the operator's tools found it. One node was killed after three of 30 writes, and all were sealed. After a recovery from that node, 597 of 3,000 points were served, and the rest were set aside.

## The cause

*Every list of blocks follows the empty one.* A head was taken only if its lineage named the survivor's list, and none names the empty one.

## The fix

Such a log takes the head, subject to the same checks of lives, terms and cuts as any other. Replicas must apply the entry alike, so it has a field for this, which `recover` sets from cluster version 10.

## The tests

`TestALogWithoutABlockGoesOnFromTheHead` in `internal/shard`. The oracle of `TestTheHeadKeepsEverySealedPointThroughAnyHistory` now runs with that field.
