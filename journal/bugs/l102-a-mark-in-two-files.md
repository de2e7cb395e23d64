# L102: a mark that a crash had left in two files vouched for a restored process

Area: Joining, replacing and recovering

The fix of [L100](l100-a-mark-that-was-left-behind.md) left it, and no release had it. Acknowledged writes could be discarded.

## How it showed

A second reader found it by reading, and showed it in a test of one node's files. It has not been seen on real processes.

## The cause

A growth writes the mark into the peers file, and then removes the mark's own file. If the node dies between the two, or the removal fails, the mark is in both.
A process that is then restored at the old address finds its mark and no member, so it takes writes under a note that its cluster knows. At the new address, the peers file then vouched for its disk.

## The fix

A mark that is still in its own file vouches for no disk, and nor does one whose file cannot be read. A node removes that file only as it first takes the mark over.

## The tests

`TestAMarkThatIsStillInItsOwnFileVouchesForNoDisk` in `internal/server` fails without the fix, and goes on to the two cases below.

## What it cost

After such a crash, a copy of a running disk waits for the operator, as in [L97](l97-an-earlier-builds-copy-had-no-mark.md).

## What failed first

The node tried again to remove the file whenever it saved its peers file. A process that had been restored meanwhile had found the mark, and its disk was then vouched for after all. And a file that could not be read counted as gone.

## How it was attacked

A second reader found those two by reading, and mended them. They saw the first in the test of one node's files, and ran no restored process. Both changes can only keep a disk that would have been discarded. A third reader found nothing more, and ran the tests with real processes of restored first nodes and of copies of running disks. All passed.
