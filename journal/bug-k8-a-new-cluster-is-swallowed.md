# K8: a new cluster was swallowed by one that had once had one of its addresses

**This bug is open** where two addresses are reused.

## How it showed

A founder was given the address of another cluster's dead member, with the same secret, and started 20 s before its two peers. It followed the old cluster's call, they followed it, and each side read the other's points.

## The cause

A node whose seeds had been silent for ten seconds joined whoever called it.

## The fix

A node with `--expect`, whose `--join` names itself or enough nodes for a cluster, follows a caller only if the caller's catalog has also had another of its seeds. Any other still follows any caller once its seeds are silent, as it has nothing else to go by.

## The tests

`TestANewClusterIsNotSwallowedByOneThatHadItsAddress` is the case that first showed it. It was seen to fail on 18c2b0d, and passes.

## What it cost

A node with `--expect` whose seeds are all gone, and are spelt otherwise than they advertised themselves, no longer finds its cluster. Give it a present member in `--join`.

## What failed first

The rule first covered every node with `--expect`. `TestAWipedNodeIsFoundThoughItsSeedsHaveLeft` then failed, whose node has one seed that the cluster never knew.

## How it was attacked

A new cluster that is given two of another's addresses and its secret still joins it. That is the evidence on which [L1](bug-l1-a-second-cluster-is-founded.md) rests, so give each cluster its own secret.

A second reader added that case as `TestANewClusterIsNotSwallowedByOneThatHadTwoOfItsAddresses`, which is expected to fail. Two founders that have lost their disks have the same flags, disks and callers, and must rejoin. So only a name for the cluster in the flags could tell the two apart, which is what the secret is.
