# L20: founders that all return empty while the rest are down serve as a new cluster for a time

**This bug is open.**

## How it shows

Every node that `--join` names returns with an empty disk, they are at least `--expect`, and all other members are down. They found a new cluster, and answer as complete without the old points. Once the real cluster has a majority again they stop serving, and keep their disks.

## The cause

Their disks, their flags and all that they hear are the same as at the first founding.

## The test

`TestFoundersThatReturnEmptyWhileTheRestAreDownGiveNoShortAnswer` in `test/cluster`.

## What was tried, and what is planned

The fix of [L1](bug-l1-a-second-cluster-is-founded.md) ends the second cluster, and the Helm chart is not affected. For flags that are given by hand, only something outside the disks can tell the two cases apart. Asking the bucket, as a lone node does, has not been built.
