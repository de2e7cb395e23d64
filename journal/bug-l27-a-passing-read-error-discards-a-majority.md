# L27: a read error that passes makes two nodes put their intact disks aside

**This bug is open.**

## How it shows

One of three nodes is behind. The other two get EIO from their logs at one start, as when storage that they share is out for a moment. Each rejoins under a new ID, and the cluster stays down after the fault has passed. The points that the third node lacks are then only under `discarded/`, where `recover` does not look. In the same case 18c2b0d exited, and came back with all 200 points.

## The cause

Since [L14](bug-l14-an-unreadable-sector-stops-a-node.md) EIO counts as damage. A node with a damaged disk gives up its identity at once, without evidence that the others can refill it, and never reads that disk again.

## The test

`TestReadsThatFailForAMomentOnTwoNodesLeaveTheClusterWhole` in `test/cluster`. It makes the identity read as empty for one start, which takes the same path as EIO and needs no strace. The case with EIO itself was run by hand.

## What was tried, and what is planned

No fix has been tried. A node should give up its identity only once a majority without it has answered, and until then read its disk again. Short of that, the part of L14's fix that concerns the log, the identity and the catalog should be undone.

Stopping each such node, deleting its `node` folder and moving the folder under `discarded/` there brought all points back.
