# L1: a zone that returned with empty disks founded a second cluster

Area: Joining, replacing and recovering

## How it showed

Nine nodes in three zones had the Helm chart's flags. All were killed, and one zone was wiped and started first. Its nodes founded a cluster of their own, answered with 0 of 100 points as complete, and acknowledged writes that the real cluster never got. The same happened when the three founders were wiped while the rest ran. It was also found as P1 and U1.

## The cause

Any `--expect` nodes that met were enough, although some of `--join` was silent. Calls from the real cluster were heard only while every seed was silent, or by a node that was alone.

## The fix

A node helps to found a cluster only when every address of its `--join` has answered, none of those has belonged to a cluster, and it has listened for a second (`bootstrap/search.go`). If a caller's cluster has had this node's address and another of its seeds, the node joins that cluster and founds none.

If a second cluster is founded all the same, because every other node was down, its nodes stop serving and keep their disks once the first calls them. The first must have a majority for that, so that a stray node of a cluster that was given up cannot stop its successor.

The Helm chart now expects all its nodes, so no zone is enough. For other flags, see [L20](l20-founders-return-empty.md).

## The tests

`TestAZoneThatReturnsEmptyFoundsNoSecondCluster` and `TestFoundersThatReturnEmptyRejoinTheirCluster` are the cases that first showed it. They and `TestASecondClusterStopsWhenTheFirstReturns` were seen to fail on 18c2b0d, and pass. `TestFoundingTakesEveryNode` checks the chart.

## What it cost

Founding takes a second longer, and waits for every node of `--join`. A chart's first install waits for all its pods.

## What failed first

Waiting for the seeds alone does not help when the seeds are the ones that were wiped.

## How it was attacked

Wiping the founders while the rest were down is what led to the check after founding, and to L20.

A second reader read the change and reran the first case, and tried nothing else.
