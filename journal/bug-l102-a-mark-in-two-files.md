# L102: a mark that a crash had left in two files vouched for a restored process

The fix of [L100](bug-l100-a-mark-that-was-left-behind.md) left it, and no release had it. Acknowledged writes could be discarded.

## How it showed

A second reader found it by reading, and showed it in a test of one node's files. It has not been seen on real processes.

## The cause

A growth writes the mark into the peers file, and then removes the mark's own file. If the node dies between the two, or the removal fails, the mark is in both.
A process that is then restored at the old address finds its mark and no member, so it takes writes under a note that its cluster knows. At the new address, the peers file then vouched for its disk.

## The fix

A mark that is still in its own file vouches for no disk.

## The tests

`TestAMarkThatIsStillInItsOwnFileVouchesForNoDisk` in `internal/server` fails without the fix.

## What it cost

While that file stays, a copy of a running disk waits for the operator, as in [L97](bug-l97-an-earlier-builds-copy-had-no-mark.md). The node tries again to remove it whenever it saves its peers file.

## What failed first

Nothing.

## How it was attacked

No second reader has attacked it.
