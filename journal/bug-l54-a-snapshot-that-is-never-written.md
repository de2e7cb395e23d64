# L54: a replica is not filled while the writing of its snapshot hangs on the leader

**This bug is open.**

## How it showed

The leader's disk hangs on one file of a snapshot, and goes on writing its log. Ten minutes later a new replica of that group still has nothing. No point is lost, and no answer is short. It was found while [L47](bug-l47-a-read-that-hangs-on-a-leader.md) was fixed.

## The cause

A disk counts as stalled only if a write of the log hangs, so the node goes on leading. The replica waits for an offer without a limit, since a large snapshot may take long to write.

## The tests

`TestANewReplicaIsFilledThoughItsSnapshotIsNeverWrittenOnTheLeader` in `internal/multiraft` is expected to fail. The case was not run on real processes.

## What is left, and why

No fix was built. A new replica cannot turn to a follower before the leader has made an offer, so the leader would have to give up the group, and not take it back. A limit on the time would also move groups whose snapshots are only slow, just when their disks are busiest. The state machine would have to report its progress to tell the two apart.
