# L96: a first node that had grown at another peer address no longer rejoined from a copy of its running disk

Area: Joining, replacing and recovering

The mark of [L12](l12-a-node-that-began-alone.md#a-restored-process-that-never-sees-its-peers-file) brought this, and no release had it. Nothing was lost, but a healthy node waited for the operator.

## How it showed

A second reader copied the disk of a running single node, gave the node another peer address, let it grow to three, and put the copy back. It logged that it had stopped serving, where the build before rejoined by itself.
A single node listens for peers on loopback by default, so most grow in just that way.

## The cause

The mark's file was named for the peer address and the data folder, like the peers file. The peers file at the new address did not find it, and so vouched for no disk.

## The fix

The file is named for the data folder alone. A process that is restored at the old address thus finds its mark gone, and makes a new note.
Machines that share a home may have their data at one path. So a node moves the mark into its peers file only if its own disk has that mark, and only once it has peers.

## The tests

`TestAFirstNodeRejoinsFromARunningCopyThatHadAnotherPeerAddress` in `test/cluster` fails without the fix. `TestARestoredProcessHasANewNoteIfItsNodeGrewAtAnotherAddress` and `TestANodeLeavesAMarkThatItsDiskDoesNotHave` in `internal/server` guard the other sides. The first case was run again, and the node rejoined with every point.

## What it cost

Two single nodes that share a home and a data path share a mark. Once one of them has grown, an earlier copy of the other's running disk would wait for the operator.

## What failed first

Nothing.

## How it was attacked

A second reader followed the mark through changes of address, on real processes, and found two bugs. A mark that the growth had not taken over [vouched for a restored process](l100-a-mark-that-was-left-behind.md), which lost its writes.
And a node that changed its address only [after the growth](l101-a-move-after-the-growth.md) still waited for the operator.
With the first of those fixed, a node that had grown at another address under the build of 755861b2 rejoined with this one from a copy of its running disk. Machines that share a home were checked only by reading, which found nothing.
