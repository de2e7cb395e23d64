# L43: a node took its own empty folder for a peer's

Area: Joining, replacing and recovering

## How it showed

It was found by reading the fix of [L37](l37-a-fresh-start-waits-for-ever.md), and no release had it. Containers may share a host name and a folder for state, and each have its data at the same path. One that had lost its disk took all its peers for emptied, and so would have founded another cluster. A peer that had taken over the node's former address counted as emptied too.

## The cause

To see whether a peer on the same machine still has its data, the node looks at the path in that peer's file. That path was its own.

## The fix

A file that names the node's own folder proves nothing about a peer.

## The tests

`TestOnlyAPeerOnThisMachineIsSeenToBeEmptied` in `internal/server/datadir` has one more case, which was seen to fail without the fix, and passes. It was not run in containers.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

A second reader put a peer's volume at another path and out of sight. The peer still counted as emptied, which is [L45](l45-containers-take-each-other-for-emptied.md) and is open in part. Nothing else was tried.
