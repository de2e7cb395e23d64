# L8: one start without the volumes made intact disks be thrown away

Area: Joining, replacing and recovering

## How it showed

Two of five nodes started once with empty folders, as when a mount is late. With their volumes back, each heard that it had been replaced and put its disk aside. Six of 16 partitions then had no leader.

## The cause

Being replaced was final, even while groups still counted on that disk's vote.

## The fix

A replaced node that is at its own address, and that some placement still lists, keeps its disk and has the catalog reinstate it. The node that replaced it is replaced in turn. Whether the disk is also old is for its peers to find, as at any start.

## The tests

`TestIntactDisksThatHoldAMajorityAreNotThrownAway` is the case that first showed it. It was seen to fail on 18c2b0d, and passes.

## What it cost

A new change of the catalog, `reinstate`. It needs cluster version 3, so until an upgrade is finalized such a disk is still put aside.

## What failed first

Nothing.

## How it was attacked

A new mix of the fault test starts single nodes without their volumes under load, as `late-mount`, and passes.

A second reader reran the first case. One of three nodes was then started eight times under load, by turns with and without its volume, one or two seconds apart. It took its place back, the cluster settled, and no point was missing after another node was killed.
