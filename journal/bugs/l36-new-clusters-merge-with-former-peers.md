# L36: a new cluster merged with whatever its former peers had become

Area: Joining, replacing and recovering

## How it showed

Six nodes had been one cluster. All their disks were emptied, and they were started as two clusters of three, with the same secret. They became one cluster of six. Likewise, three emptied founders joined a cluster that two former peers had founded meanwhile. The fix of [L20](l20-founders-return-empty.md) brought this in, and no release had it.

## The cause

The members in the peers file or in the bucket were added to the seeds. A node founds a cluster together with its seeds, or joins any that one of them is in.

## The fix

They are no seeds any more. Each is only asked who it is, and now answers with the ID of its cluster. One that is silent, or has the old cluster, keeps the node from founding. Only one that serves the old cluster is joined.

## The tests

`TestTheEmptiedMembersOfOneClusterCanFoundTwo` and `TestFoundersDoNotFollowAForgottenPeerIntoAnotherCluster` in `internal/cluster/bootstrap` fail if those members are called as seeds, and pass. Both first cases were run again on real processes, and give a cluster of three.

## What it cost

One more field in a node's introduction, which earlier releases ignore. A former peer that runs an earlier release is taken to be in the old cluster, if it is in any.

## What failed first

Nothing.

## How it was attacked

A second reader read it for peers that are silent, that have put a disk aside, or that several catalogs name. The last is [L42](l42-two-former-clusters.md). Nothing was run on real processes.
