# L45: containers that share a host name and a folder for state take each other for emptied

Area: Joining, replacing and recovering

## How it was closed

[Only an operator founds a cluster](../founding.md). The peers file is gone, so no node judges another's folder.
The rest of this page describes the mechanism that this replaced.

## How it showed

Containers share a host name and a folder for state, and each sees only its own data, at a path of its own. One that has lost its disk takes its peers for emptied, so its peers file protects it no more than if it were lost. What follows is what is left of [L12](l12-a-node-that-began-alone.md) and [L20](l20-founders-return-empty.md). This was found by reading the fix of [L43](l43-own-folder-taken-for-a-peers.md).

## The cause

The node looks at the path in a peer's file, and a folder that it cannot see looks like one that was deleted.

## The fix

The two can be told apart while the peer runs. Every 5 seconds a node looks for the folders of the members that claim its machine, until it has judged each once. One that answers as a member while its folder is missing is noted in the peers file as out of sight, and never counts as emptied. Without such a note nothing changes, so a local cluster whose folders are deleted still starts afresh.

That left peers which had not run side by side for 5 seconds. So a peers file now also says where the file system of its data folder is mounted. Deleting a folder leaves that mount point. If the reader has nothing mounted there, it cannot see the volume, and the peer does not count as emptied. This is a path, which a reboot does not change.

## The tests

`TestAPeerThatRanOutOfSightDoesNotCountAsEmptied` in `internal/server/datadir` covers the note. The case was run by hand on three real processes with a mount namespace each, which no test does. The wiped founder went ahead without the fix. With it, it waits, and founds once its peers have answered that they are empty. Without namespaces it goes ahead, also if the peers' folders were deleted while they ran.

`TestAPeerWhoseVolumeIsNotMountedHereDoesNotCountAsEmptied` covers the mount point. By hand, two peers got a mount namespace and a volume each, and all three nodes were killed within 3 s of the first start. The wiped founder served alone without this part, and waits with it.

`TestAPeerWhoseVolumeIsOutOfSightDoesNotCountAsEmptied` is expected to fail, and shows what is left.

## What it cost

Such containers wait for each other as separate machines do. So does a node for a neighbour whose folder alone was deleted under it, while it went on answering, before the node first looked. And so does a node for one whose volume has been unmounted for good. The peers file has two new fields, and a node with peers on other machines lists its folder for state every 5 seconds for each of them.

## What failed first

Nothing was built and dropped. Noting the folder's file system was considered, but its number may change with a reboot, and an innocent start would then wait.

## How it was attacked

Nothing tested the loop that looks for neighbours, so a second reader wrote `TestANodeNotesOnlyTheNeighboursThatRunOutOfSight` in `internal/server`, which fails if no note is made. A neighbour that never answers gets no note, and nor does one whose folder is deleted after it was seen.
By reading, a note is dropped once a new member at that address is seen, or the node belongs to another cluster, and no start was found that now waits without cause. The run with mount namespaces was not repeated.

Another found that the mount point in a former cluster's file counted too, which is [L94](l94-a-former-clusters-volume.md). By reading, every build that has a peers file ignores fields that it does not know, so the new one needs no cluster version.

## What is left, and why

A peer that the node has never seen running still counts as emptied if its data is on a mount point that the node has too, such as each container's own root. That is one that joined in its absence, or less than 5 seconds before either stopped.

Take two machines on which a cluster has run for a moment. On one, all the folders are deleted. On the other, the node's folder is lost, and the peers' are in containers that are down. The node finds the same peers files, the same mount points and nothing at the peers' paths, and nobody answers. On the first it must start afresh, or [L37](l37-a-fresh-start-waits-for-ever.md) is back, so it does on the second.
The files could differ only by naming the container. Its name is the host name, which these share. We tried the number of its mount namespace by hand: a namespace that was made after a peer had ended got that peer's number, 4026532431, in both of two runs. So it fails just when the peer is down.
