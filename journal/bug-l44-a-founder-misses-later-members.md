# L44: a lone founder goes ahead without the members that joined in its absence

**This bug is open.**

## How it showed

A single node grows into a cluster, and more members join while it is down. It returns with an empty disk, as does every member that it knew, while the later ones are down. It founds a new cluster, which would answer as complete without the old points. This was found by reading the fix of [L37](bug-l37-a-fresh-start-waits-for-ever.md).

## The cause

The founder asks only the members in its own peers file, and they say only that they are empty. It asks the bucket only if that file leaves nobody to wait for.

This is not just a case of [L20](bug-l20-founders-return-empty.md), in which no evidence is left. Here the other nodes' peers files name the later members.

## The tests

`TestALoneFounderWaitsForAMemberThatJoinedInItsAbsence` in `internal/cluster/bootstrap` is expected to fail. It shows the founding. The case was not run on real processes.

## What is left, and why

No fix was tried. An empty node could name the members in its own peers file when it is asked, for the founder to wait for them too. That needs a new field in the reply.
