# L380: a disk from before its cluster grew was served, and grew a second time

Area: Joining, replacing and recovering

## How it showed

A single node had grown to three, and its `--join` named only the second. All stopped. The first returned with a copy of its disk from when it was alone, and the second with an empty one.
The first answered with 100 of 300 points, as complete, and let the second join. That made two clusters with one ID. Without `--join` it gave the same answer.

## The cause

[The design of founding](../founding.md) has such a disk wait until its seeds have answered. An empty seed answers just as the first newcomer did.

## The fix

Only a node that has had peers writes a progress file, and a catalog never drops a member. So that file, beside a catalog of one member with the same node's ID, proves that the disk is old. The node then waits for a member, whatever its flags.
The file is now written only once the saved catalog has a second member. Otherwise a crash during the first growth could leave a good disk waiting for a member that never got its catalog.

Comparing the log with the file's number would need the log to be open, and the node decides before that.

## The tests

`TestAnOldDiskDoesNotGrowASecondTimeOnTheSameMachine` and `TestAnOldDiskWithoutJoinIsServedOnlyOnceItsProgressFileIsDeleted` were both seen to fail with 100 of 300 points.

## What is left, and why

Without the file, the two nodes have the same disks and flags as at the first growth, which must succeed. That is [a limit](../../docs/guarantees.md#a-node-that-began-alone), and `TestAnOldDiskOnANewMachineGrowsASecondTime` asserts it.
In one run we then started the third node. The first noticed at once that its disk was old, and for the next 80 s no node marked an answer complete. The catalog had no majority, since two of three disks were lost.

## Two histories

1. A single node is restarted with a `--join` that names a new, empty node. It must serve, and let that one join.
2. The cluster has since grown, and all have stopped. The first node gets its disk of that time on a new machine, and the second an empty one. It must not serve.

Both nodes have the same disks and flags in both, and no other answers. With a bucket the evidence differs, since that has the later catalog. So this proves nothing for a cluster with a bucket, where a check of it is left to build.

`TestAnOldDiskOnANewMachineGivesNoShortAnswer` is marked as expected to fail.

## The second reader's verdict

The reader of the two histories was an outside test of the fixes to the operator's tools. Sound for an old lone disk on a new machine whose `--join` names an empty node, with no bucket and all others silent. It covers neither case that the known issue names: a member with no `--join` needs histories of its own (on the same machine the progress file differs), and a repeated `init` by Argo CD or Helm could be told by a record of the cluster's ID kept in Kubernetes.

## The second fix

*A member's flags name its cluster, and a single node's disk that meets such flags is not believed on its own word.*

- A member that began alone, or whose empty disk would found a cluster, refuses to start without `--join` or `--cluster-id`. Other members may lack both: their empty disk waits for `init`, and they have never had a disk that says that they are alone.
- A disk that has never had another member, with either flag, waits for a member or for `tidemark init --grow`.

Asking for `--grow` at every first growth would have broken the documented steps. So a single node leaves a note in its folder for state, and removes it once it has a peer. With the note it grows as before. A folder of the last release that is no copy needs none, so that its upgrade does not stop. If the flags go back with the disk and that folder, it is [L60](l60-an-only-replica-on-a-machine-rolled-back.md).

`TestAnOldDiskOnANewMachineGivesNoShortAnswer` has lost its mark. The test of the limit is now `TestASingleNodesDiskOnANewMachineGrowsOnlyOnTheOperatorsWord`, and `TestAMemberDoesNotStartWithFlagsThatWouldMakeItASecondDatabase` has the refusal.
