# E196: a node of the standby that was paused brings deleted samples back, for good

Area: Joining, replacing and recovering

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** an ordinary fault: a pause of some seconds, with a deletion during it
- **Promise:** "Killing, pausing, cutting off or restarting a node may cost time, but never a right answer" (the brief). "After a 204, no complete answer has a sample that was acknowledged before the call, at any node, whatever fails or moves afterwards" (docs/deleting.md). A standby may only show deletions seconds late.

The node that copies a tenant is paused, and another takes over its share. A series is written, and deleted at the first cluster. The standby repeats the deletion, and has none of it.

The paused node wakes. The standby then serves the ten deleted samples, `complete` and without a warning, also with `partial_response=false`. Nothing removes them, so a promotion would keep them.

## The cause

As the code was at f5a61808:

`Follower.Run` asks `leads` only every 250 ms, of the node's own state. So the woken node finishes its round, or plays another from its old cursors, and the tap still has those points. `peer.write` (regions/points.go) is bound neither to the leader's term nor to `Region.Repeated`, and the deletion is not repeated again.

## The fix

Each deletion that a standby repeats gives the tenant a new epoch, and the partitions refuse the writes of earlier ones. A node whose catalog knows that epoch also knows that its run has ended. See [Fencing by epochs](../fencing-by-epochs.md).

## The tests

`TestALogRefusesTheWritesAndDeletionsOfAnEarlierEpoch`, `TestARunThatHasEndedChangesNothing` and `TestTwoRegionsEndAsOneThatNeverFails`.
