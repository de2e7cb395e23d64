# L63: with one replica, a copied folder or a volume that was rolled back was served as complete

Area: Joining, replacing and recovering

## How it showed

We wrote the missing tests for [L60](l60-an-only-replica-on-a-machine-rolled-back.md). With `--replicas 1` and the other members down, a node on an old copy of its folder answered with 100 of 200 points, as complete. So did one whose progress file showed that its volume had been rolled back. The documents said that both would wait. The node was not ready, but answered whoever asked.

## The cause

Such a disk waits for the other voters of each group. A partition with one replica has none, so only the catalog's replica waited.

## The fix

For a copied folder, the catalog's nodes now count as the other voters of those partitions. They know how far the disk had come, by the fix of [L64](l64-nobody-knows-an-only-replica.md).

A node whose progress file is ahead of its folder does not ask, since those nodes may have been down when it took the lost points. It stops, and names the file.

## The tests

`TestACopyOfAnOnlyReplicaWaitsForTheOthers` and `TestAnOnlyReplicaThatWasRolledBackStopsThoughTheOthersAreDown` in `test/cluster` were seen to fail without the fix, and pass. `TestAnOnlyReplicaThatWasMovedServesOnceTheOthersHaveAnswered` rejects a wait that never ends.

## What it cost

Both costs apply only to `--replicas 1`.

- A folder that has been moved serves nothing until the catalog's nodes have answered, or `recover --lost` has given them up.
- To put a whole cluster back from cold copies on the same machines, the operator must delete each node's progress file, as the error says.

## How it was attacked

A second reader undid the fix and saw its tests fail. Four real nodes with one replica then returned by themselves, with every point, after a kill, a stop, a renamed folder and a copied one, each node alone and all together. Each also returned from a copy at another peer address. So they did after 48 rounds of random kills under writes, in which a fifth of the folders were moved by copying. No good folder was taken for an old one.
