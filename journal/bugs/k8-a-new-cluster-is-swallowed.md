# K8: a new cluster was swallowed by one that had once had one of its addresses

Area: Joining, replacing and recovering

## How it was closed

[Only an operator founds a cluster](../founding.md). An empty node follows a caller only if its `--cluster-id` is that caller's. The test that was marked passes, with `tidemark init` added.
The rest of this page describes the mechanism that this replaced.

## How it showed

A founder was given the address of another cluster's dead member, with the same secret, and started 20 s before its two peers. It followed the old cluster's call, they followed it, and each side read the other's points.

## The cause

A node whose seeds had been silent for ten seconds joined whoever called it.

## The fix

A node with `--expect`, whose `--join` names itself or enough nodes for a cluster, follows a caller only if the caller's catalog has also had another of its seeds. Any other still follows any caller once its seeds are silent, as it has nothing else to go by.

Even a second address is outweighed if the flags say twice that another cluster is meant: `--partitions` or `--replicas` is given and differs from the caller's, and `--join` names an address that the caller's cluster has never had. Either alone would not do. Those two flags count only at the founding, so an operator may have dropped or changed them, and may have added a node to `--join`.

## The tests

`TestANewClusterIsNotSwallowedByOneThatHadItsAddress` is the case that first showed it. It was seen to fail on 18c2b0d, and passes. `TestANewClusterIsNotSwallowedByOneThatHadTwoOfItsAddresses` was seen to fail on 16d2cac, and passes.
`TestFoundersDenyAClusterOnlyForOtherNumbersAndAStrangerTogether` in `internal/cluster/bootstrap` has the cases in which they must still rejoin.

## What it cost

A node with `--expect` whose seeds are all gone, and are spelt otherwise than they advertised themselves, no longer finds its cluster. Give it a present member in `--join`.

Founders that all return empty with both of those changes to their flags found a new cluster, as they have been told to.

## What failed first

The rule first covered every node with `--expect`. `TestAWipedNodeIsFoundThoughItsSeedsHaveLeft` then failed, whose node has one seed that the cluster never knew.

## What is left, and why

`TestANewClusterIsNotSwallowedByItsLikeThatHadTwoOfItsAddresses` gives the new cluster the old one's numbers, and is expected to fail.

Suppose that two members lose their machines, and the operator starts their replacements and one more node, all with a `--join` of those three and the `--expect` that they always had. Their flags, disks and callers are those of the test. They must rejoin with no operator: waiting would break guarantee 6, and founding would be [L1](l1-a-second-cluster-is-founded.md). So the test's nodes rejoin too.
Only a name for the cluster in the flags could tell the two apart, which is what the secret is. Give each cluster its own.

## How it was attacked

A second reader of the first rule added the case of two addresses, which led to the second rule.

Another reader found that the peers file had opened a new way to be swallowed, which is [L36](l36-new-clusters-merge-with-former-peers.md). The second rule itself was only read.
