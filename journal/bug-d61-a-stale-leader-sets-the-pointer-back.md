# D61: a stale leader can set `latest` back, and so hide the later list

**This bug is open.** It was left by the fix of [D55](bug-d55-a-saved-list-hid-the-later-one.md).

## How it shows

A leader that has lost its place saves its list after the next leader has saved a later one, and `latest` then names the older list until the next save. Suppose that the partition now goes on from an old replica, while the listing still lacks the later list.
As in [D46](bug-d46-a-lagging-listing-hides-a-later-list.md), its leader keeps the ID and takes the later block for garbage, though a restore could have brought its points back. This was played in one process, and has not been seen on real nodes.

## The cause

A leader reads `latest` before it writes it, but the two are separate requests, and the other leader's write can come between them. Since the fix of [P63](bug-p63-an-unreadable-pointer-stops-sealing.md), a leader that chose the list's ID also writes after a read that has failed.

## The test

`TestAStaleLeaderThatCannotReadThePointerDoesNotHideTheLaterList` in `internal/shard` has the failed read, and is marked as expected to fail.

## What could be tried

Nothing has been built. To wait for several failed reads would leave the write that comes between. That takes a conditional write, which Tidemark's interface to a bucket does not have.
