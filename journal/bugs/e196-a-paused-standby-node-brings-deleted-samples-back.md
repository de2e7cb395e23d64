# E196: a node of the standby that was paused brings deleted samples back, for good

Area: Joining, replacing and recovering

Harm: Wrong answers

Cause: Recovery and standbys

**This bug is open.**

## Known issue

A node of the standby that was paused brings deleted samples back, for good. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** an ordinary fault: a pause of some seconds, with a deletion during it
- **Promise:** "Killing, pausing, cutting off or restarting a node may cost time, but never a right answer" (the brief). "After a 204, no complete answer has a sample that was acknowledged before the call, at any node, whatever fails or moves afterwards" (docs/deleting.md). A standby may only show deletions seconds late.
- **Shown:** 3 of 3 runs, and in 12 of 12 earlier tries with pauses of 3 s and 11 s. A run with random faults met it too. The control, without the pause, passes.

The node that copies a tenant is paused, and another takes over its share. A series is written, and deleted at the first cluster. The standby repeats the deletion, and has none of it.

The paused node wakes. The standby then serves the ten deleted samples, `complete` and without a warning, also with `partial_response=false`. Nothing removes them, so a promotion would keep them.

## The cause

Fairly sure. `Follower.Run` asks `leads` only every 250 ms, of the node's own state. So the woken node finishes its round, or plays another from its old cursors, and the tap still has those points. `peer.write` (regions/points.go) is bound neither to the leader's term nor to `Region.Repeated`, and the deletion is not repeated again.

## The same mistake elsewhere

E197 is the same for documents. By the code, `adopt` and `copyDashboards` are not fenced either.

Give each run of a share an epoch from the catalog. Have all its writes and changes carry that, and be refused once there is a later one.
