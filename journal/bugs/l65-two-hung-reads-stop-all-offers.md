# L65: after two hung reads a leader let no replica of that group be filled, though its followers could have done it

Area: Joining, replacing and recovering

## How it showed

It was found by attacking the fix of [L47](l47-a-read-that-hangs-on-a-leader.md). Every read of a snapshot hung on a leader. Two new replicas in turn were filled by its followers, and a third got nothing. No release had this.

## The cause

A source with two hung reads of a group refused every request for a snapshot. But a replica turns to another voter only once it has the leader's offer.

## The fix

The limit now holds back reads, and not offers. The replica gets its offer, waits for a chunk in vain, and turns to another voter. If there is none it goes on asking, and is served as soon as a hung read returns.

## The tests

`TestReplicasAreStillFilledByFollowersOnceTwoReadsHangOnTheLeader` in `internal/multiraft` failed before the fix, and passes. It also demands that no third read is begun. The case was not run on real processes.

## What it cost

Such a source writes a snapshot for each try, and the tries grow further apart. A follower with two hung reads that is asked to stand in is left only when the replica's wait is over, and not at once.

## What failed first

Nothing.

## How it was attacked

A second reader undid the fix and saw its test fail. They then looked at what the longer waits hold up, and found [D39](d39-hung-transfers-took-every-place.md): the waiting transfers took all of a receiving node's places. The fix had caused that, and it is fixed.
