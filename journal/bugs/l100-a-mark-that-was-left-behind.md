# L100: a mark that a growth had left behind vouched for a restored process

Area: Joining, replacing and recovering

The fix of [L96](l96-the-mark-stayed-at-the-old-address.md) caused it, and no release had it. Acknowledged writes were discarded.

## How it showed

A single node took writes, and its process was saved. Its last run alone had no mark on its disk, as when the folder for state hangs at its only write. It then grew to three at another peer address.
The saved process was restored at the old address, and took a write. Started again at the new address, the node logged that its disk had nothing that the cluster lacked, and discarded it.

## The cause

A growth takes the mark into the peers file only if the disk has that mark, so here it stayed in its own file. The restored process found it there, and had no peers file at its address, so it noticed nothing.
At the next start, the node looked for its disk's mark in the peers file and then in the mark's own file. Since L96 that file is the same for every address, so finding it no longer shows that the process would have seen the peers file.

## The fix

Only a mark that has moved into a peers file vouches for a disk. Any other disk is judged by the end of its log.

## The tests

`TestARestoredProcessKeepsItsWritesIfItsMarkWasLeftBehindAtAnotherAddress` in `test/cluster` is that case on real processes, and fails without the fix. It sets the mark and the note on the disk, and restores no real memory.
The tests in which a node rejoins from a running copy, at the same address or another, guard the other side.

## What it cost

A copy of a running disk waits for the operator if the growth did not take over its mark. That needs a later run with another mark or none, or a growth under a build without marks.

## What failed first

Nothing.

## How it was attacked

A second reader followed the mark through each step of a growth, and found that a crash in the middle leaves it in both files: [L102](l102-a-mark-in-two-files.md).
