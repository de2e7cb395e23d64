# L37: a fresh start waited for ever for peers whose folders were gone

Area: Joining, replacing and recovering

## How it showed

The peers file of [L12](l12-a-node-that-began-alone.md) stopped two innocent starts. No release had this.

- Five nodes ran on one machine, at addresses other than loopback ones. All the folders were deleted, and three were started at the same paths. They never became ready.
- A single node had grown to three. Each folder was then deleted just before its node was started again, with the same flags. All three ran and were empty, and none ever became ready.

## The cause

A peer's deleted folder counted only if its address was a loopback one, and only at the instant of the start. And a lone founder that had had peers became a node that only joins, so it did not found even when they had all answered that they had nothing.

## The fix

The peers file names its machine, so any peer on the same one is checked, and that is repeated for as long as the node waits. A lone founder goes ahead as several do, once every former peer has answered and none has the old cluster.

## The tests

`TestALoneFounderGoesAheadOnceItsForgottenPeersHaveReturnedEmpty` in `internal/cluster/bootstrap`, `TestOnlyAPeerOnThisMachineIsSeenToBeEmptied` in `internal/server/datadir`, and `TestALocalClusterStartsAfreshOnceAllItsFoldersAreDeleted` in `test/cluster`, which no longer restarts the node that waits. That one was seen to fail without the fix. Both first cases were run again, and become ready.

## What it cost

A machine is known by its host name. One that has been renamed waits for its former neighbours until they answer, or the file is deleted. One that once had a peer's address, and has deleted that folder since, does not wait for that peer.

## What failed first

A peer that had put its damaged disk aside, catalog and all, at first counted as empty. It now says that it has belonged to a cluster. And a node with an old disk stopped waiting for the peers in its bucket, which an existing test caught.

## How it was attacked

A second reader found that the path in a peer's file may be the node's own, which is [L43](l43-own-folder-taken-for-a-peers.md). A lone founder also went ahead if all the peers that it knew were empty while members that joined in its absence were down, which is [L44](l44-a-founder-misses-later-members.md).
