# L45: containers that share a host name and a folder for state take each other for emptied

**This bug is open.**

## How it showed

Containers share a host name and a folder for state, and each sees only its own data, at a path of its own. One that has lost its disk takes its peers for emptied, so its peers file protects it no more than if it were lost. What follows is what is left of [L12](bug-l12-a-node-that-began-alone.md) and [L20](bug-l20-founders-return-empty.md). This was found by reading the fix of [L43](bug-l43-own-folder-taken-for-a-peers.md).

## The cause

The node looks at the path in a peer's file, and a folder that it cannot see looks like one that was deleted.

## The tests

`TestAPeerWhoseVolumeIsOutOfSightDoesNotCountAsEmptied` in `internal/server/datadir` is expected to fail. It moves the peer's volume out of sight. The case was not run in containers.

## What is left, and why

No fix was tried. Never trusting a missing folder would bring back [L37](bug-l37-a-fresh-start-waits-for-ever.md). The file could also say which file system the folder was on, and a missing folder count only if its nearest parent is on that one.
