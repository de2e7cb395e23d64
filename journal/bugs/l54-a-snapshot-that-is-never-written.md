# L54: a replica was not filled while the writing of its snapshot hung on the leader

Area: Joining, replacing and recovering

## How it showed

The leader's disk hangs on one file of a snapshot, and goes on writing its log. Ten minutes later a new replica of that group still has nothing. No point is lost, and no answer is short. It was found while [L47](l47-a-read-that-hangs-on-a-leader.md) was fixed.

## The cause

A disk counts as stalled only if a write of the log hangs, so the node goes on leading. The replica waited for an offer without a limit, since a large snapshot may take long to write.

## The fix

Since L47 a replica can leave a source that hangs for another voter. A new replica needs only one thing from the leader for that: an index that comes after all that it could once have acknowledged. It used to learn that from the offer, but the leader knows it before it writes anything.
So from cluster version 6, the leader answers a repeated request with that index and the voters, in a message of the new kind `PENDING`. After 30 s without an offer, the replica asks another voter that it hears for a snapshot at least that new. If it hears none, it goes on waiting.
Its patience doubles with each source that it leaves, so a snapshot that is only slow gets done. No leader changes.

## The tests

All are in `internal/multiraft`. `TestANewReplicaIsFilledThoughItsSnapshotIsNeverWrittenOnTheLeader` is the first case. It was marked as expected to fail, and passes. `TestAReplicaCatchesUpThoughItsSnapshotIsNeverWrittenOnTheLeader` has a replica with a log, and `TestANewReplicaIsFilledThoughEverySnapshotIsSlowToWrite` rejects leaving every source too soon. The case was not run on real processes.

500 seeds of the log's simulation pass. So do 200 with the first wait cut to 0.3 s and requests repeated every 0.1 s, in which a voter stood in for an unwritten snapshot 144 times, 119 of them for a replica without a log.
`TestANewNodeCatchesUpThroughATightLimitOnSnapshots` fails with such short waits, with or without the fix. A first try also cut the time for which a source keeps its log. Two seeds then never healed, and one did not without the fix.

## What it cost

A new kind of message. A snapshot that takes over 30 s to write is written again on another voter, and if that takes over 60 s, again on the leader. Until an upgrade is finalized, the replica waits as before.

## What failed first

We first thought that the leader must give up the group, and that the state machine must report its progress to tell a slow write from a hung one. Neither was built.

## How it was attacked

A second reader switched the new message off, and both tests of a hung write failed. Then every manifest took 100 s to write on every node, in a simulation. One new replica voted after 305 s, with the message and without. Sixteen at once all voted too, after 835 s where they had taken 605 s, since the snapshots that they left were written in vain.
By reading, the announced index is taken only after the leader's empty entry has been committed, so it covers all that a replica without a log could have acknowledged.
