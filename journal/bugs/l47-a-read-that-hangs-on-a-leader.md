# L47: a replica did not catch up while one read of its snapshot hung on the leader

Area: Joining, replacing and recovering

## How it showed

A replica needed a snapshot, and one read of it hung on the leader, whose disk worked otherwise. Six minutes later the replica had not caught up, though a second try would have worked. This is what the fix of [L40](l40-a-hung-snapshot-holds-others.md) left.

## The cause

A transfer that got no further was ended only if the group had another leader, since a large snapshot may take long to write.

## The fix

Once the offer has come, the snapshot is written, and 30 s without a chunk mean that a read hangs. The replica then asks another voter that it hears. If there is none, or that one refuses or hangs too, it begins again at the leader.

It asks that voter for a snapshot at least as new as the one that it gave up. That is what makes it safe for a replica without a log, which otherwise takes its first snapshot only from the leader: the leader's offer came after all that the replica could once have acknowledged. No message is new.

The replica waits twice as long after each source that it leaves. So a source that is only slow still gets done. A source with two reads of a group that have outlasted their transfers begins no more until one returns.

## The tests

`TestAReplicaCatchesUpThoughOneReadHangsOnItsLeader` in `internal/multiraft` failed before the fix, and passes. `TestANewReplicaIsFilledByAFollowerIfEveryReadHangsOnTheLeader`, `TestHungReadsDoNotPileUpOnAnOnlySource` and `TestASourceThatIsOnlySlowGetsDone` are beside it. The case was not run on real processes.
500 seeds of the log's simulation pass. So do 500 with the first wait cut to 0.3 s, in which a voter stood in 478 times, 323 of them for a replica without a log.

## What it cost

A source that takes over 30 s for one chunk loses its transfer, and the file that was under way is fetched again. A group whose reads always hang now keeps two of its leader's six workers for transfers, and not one. If no other voter could stand in either time, the replica waits until one of those reads returns.

## What failed first

At first only the doubling held back new tries. An only source that always hung had four hung reads after seven minutes, and the same workers trim its log. Hence the limit of two.

A snapshot that hangs while it is written was not helped, which is [L54](l54-a-snapshot-that-is-never-written.md).

## How it was attacked

A second reader undid the fix, and saw two of its tests fail. By reading, a snapshot as new as the leader's offer is safe for a replica without a log. The limit of two hung reads kept a third replica from being filled at all, which is [L65](l65-two-hung-reads-stop-all-offers.md) and is fixed.
