# L46: a disk that was full to its headroom never refilled after its data was put aside

Area: Joining, replacing and recovering

## How it showed

A node put its data aside on a disk that had less free space than its headroom. It fetched no replica, and so deleted none of the discarded ones. This was found by reading the fix of [L41](l41-one-replica-does-not-fit.md).

## The cause

Room is made only once a leader has offered a snapshot, since that proves that the group does not need the old copy. A node with a full disk asked for none.

## The fix

While its disk is full, a node looks every two seconds for the groups of which it has a discarded replica that may go. Only those ask for a snapshot. On the offer the node deletes the old copy, and downloads nothing until it has room. So the proof is the same as before, and a full node that has nothing to delete costs the leaders nothing.

## The tests

`TestRoomIsMadeOnADiskThatIsFullToItsHeadroom` in `internal/multiraft` failed before the fix, and passes. `TestAFullDiskWithNothingLeftToDeleteAsksForNoSnapshots` is beside it.
The case was run by hand on three real processes, one of them on a tmpfs with 9 of 140 MiB free and 16 discarded replicas. Without the fix it had not refilled after two minutes. With it, it had after four seconds, and read back what was written.

## What it cost

A leader writes one snapshot that is not fetched. As with L41, the old copy is gone before the new one is there, and the node may delete more of them than it needed to.

## What failed first

Nothing. A disk that has no room even for a new identity and the first record of its log is not helped, and was not tried.

## How it was attacked

A second reader undid the fix, and saw its test fail. By reading, an offer still proves the same before a copy is deleted, also one from a voter that stands in. The case on real processes was not run again.
