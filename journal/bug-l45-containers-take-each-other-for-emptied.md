# L45: containers that share a host name and a folder for state take each other for emptied

**This bug is open in part.**

## How it showed

Containers share a host name and a folder for state, and each sees only its own data, at a path of its own. One that has lost its disk takes its peers for emptied, so its peers file protects it no more than if it were lost. What follows is what is left of [L12](bug-l12-a-node-that-began-alone.md) and [L20](bug-l20-founders-return-empty.md). This was found by reading the fix of [L43](bug-l43-own-folder-taken-for-a-peers.md).

## The cause

The node looks at the path in a peer's file, and a folder that it cannot see looks like one that was deleted.

## The fix

The two can be told apart while the peer runs. Every 5 seconds a node looks for the folders of the members that claim its machine, until it has judged each once. One that answers as a member while its folder is missing is noted in the peers file as out of sight, and never counts as emptied. Without such a note nothing changes, so a local cluster whose folders are deleted still starts afresh.

## The tests

`TestAPeerThatRanOutOfSightDoesNotCountAsEmptied` in `internal/server/datadir` covers the note. The case was run by hand on three real processes with a mount namespace each, which no test does. The wiped founder went ahead without the fix. With it, it waits, and founds once its peers have answered that they are empty. Without namespaces it goes ahead, also if the peers' folders were deleted while they ran.

`TestAPeerWhoseVolumeIsOutOfSightDoesNotCountAsEmptied` is expected to fail, and shows what is left.

## What it cost

Such containers wait for each other as separate machines do. So does a node for a neighbour whose folder alone was deleted under it, while it went on answering, before the node first looked. The peers file has a new field, and a node with peers on other machines lists its folder for state every 5 seconds for each of them.

## What failed first

Nothing was built and dropped. Noting the folder's file system was considered, but its number may change with a reboot, and an innocent start would then wait.

## How it was attacked

Nothing tested the loop that looks for neighbours, so a second reader wrote `TestANodeNotesOnlyTheNeighboursThatRunOutOfSight` in `internal/server`, which fails if no note is made. A neighbour that never answers gets no note, and nor does one whose folder is deleted after it was seen.
By reading, a note is dropped once a new member at that address is seen, or the node belongs to another cluster, and no start was found that now waits without cause. The run with mount namespaces was not repeated.

## What is left, and why

A peer that the node has never seen running still counts as emptied: one that joined in its absence, or less than 5 seconds before either stopped. Never trusting such a peer's missing folder would bring back [L37](bug-l37-a-fresh-start-waits-for-ever.md) for a cluster that ran only briefly.
