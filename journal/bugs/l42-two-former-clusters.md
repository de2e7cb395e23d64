# L42: an emptied node knew only one of the clusters that had had its peers' addresses

Area: Joining, replacing and recovering

## How it showed

It was found by reading the fix of [L36](l36-new-clusters-merge-with-former-peers.md), and no release had it. A bucket may have the catalogs of several clusters that had the same addresses, as after a restore. A founder that had lost its disk and its peers file could then take its running peers for strangers, and found another cluster.

## The cause

The node kept one cluster's ID for each address, that of whichever catalog it read last.

## The fix

It keeps them all, and waits for a peer that has any of them.

## The tests

`TestAFounderRejoinsWhicheverOfItsFormerClustersAPeerServes` in `internal/cluster/bootstrap` fails if only the last ID counts, and passes. `TestAFounderKnowsEachClusterOfItsBucketThatHadAnAddress` in `internal/server` has two catalogs in a bucket. The case was not run on real processes.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

A second reader undid each half of the fix. No test would have noticed if the node had kept only the last catalog of its bucket, so that reader wrote the second test. Each half now has one that fails without it. Reading found no new wait, since a peer counts only while it is silent or has one of those clusters.
