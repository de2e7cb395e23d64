# L46: a disk that is full to its headroom never refills after its data was put aside

**This bug is open.**

## How it showed

A node puts its data aside on a disk that has less free space than its headroom. It fetches no replica, and so deletes none of the discarded ones. This was found by reading the fix of [L41](bug-l41-one-replica-does-not-fit.md).

## The cause

Room is made only once a leader has offered a snapshot, since that proves that the group does not need the old copy. A node with a full disk asks for none.

## The tests

`TestRoomIsMadeOnADiskThatIsFullToItsHeadroom` in `internal/multiraft` is expected to fail. It passes with 20 KiB more free space. The case was not run on real processes.

## What is left, and why

No fix was tried. If every full node simply asked, leaders would write snapshots again and again for nodes that have nothing to delete.
