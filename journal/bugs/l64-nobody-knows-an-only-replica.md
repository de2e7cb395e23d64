# L64: with one replica, nobody could find a node's disk old unless it held the catalog

Area: Joining, replacing and recovering

## How it showed

We wrote the missing tests for [L60](l60-an-only-replica-on-a-machine-rolled-back.md). Of four nodes with `--replicas 1`, the one that did not hold the catalog returned with an old disk. It answered with 100 of 200 points, as complete, although all the others were running. That was so for a copy, a volume and a whole machine.

## The cause

Nodes tell each other how far their disks have come only if they share a replicated log. This one shared none.

## The fix

With one replica, the catalog's nodes are each disk's witnesses. The node sends them the empty batches that it would send to the other voters of a group, and waits as long for their verdict when it starts. They treat those as any others, so the protocol is unchanged.

## The test

`TestAnOnlyReplicaThatSharesNoLogIsFoundOldByTheOthers` in `test/cluster` was seen to fail without the fix, and passes. `TestExistingTenantsDoWithoutTheCatalog` passes unchanged.

## What it cost

With `--replicas 1`, each node sends up to five others two small messages a second, and those save the number in them. A start takes 1.5 s longer while one of them is down.

## How it was attacked

A second reader undid the fix and saw its test fail, and ran the restarts that [L63](l63-an-only-replica-ignores-the-signs.md#how-it-was-attacked) lists. One node with `--replicas 1` grew into three. The log's simulation passed 200 seeds, but it names no witnesses, so it shows only that other groups are as they were.
