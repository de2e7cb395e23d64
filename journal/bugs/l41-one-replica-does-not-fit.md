# L41: a disk never refilled if one replica did not fit beside what was put aside

Area: Joining, replacing and recovering

## How it showed

The first case of [L3](l3-a-half-full-disk-never-refills.md) was run with a single partition, on a tmpfs that had 101 of 169 MiB in use. The node put its data aside, and 50 s later had fetched nothing, and was not ready.

## The cause

A discarded replica was deleted only once its successor was complete, and the successor was not fetched while it did not fit.

## The fix

If a new replica's snapshot does not fit even by itself, the node deletes that group's discarded replica at once. A leader offers such a snapshot only after it has committed a new entry. So the group has a majority without this disk, and that majority has all that was acknowledged.

## The tests

`TestRoomIsMadeForANewReplicaOnlyIfItDoesNotFit` in `internal/multiraft` was seen to fail without the fix, and passes. It tests when the log asks for room. `TestMakingRoomDeletesOneGroupOfIdentitiesThatAreGoneAndNothingElse` in `internal/server` tests what the node then deletes. The first case was run again, and refills.

## What it cost

On such a disk the old copy is gone before the new one is there, as if the disk had been replaced. It goes even if that does not free enough.

## What failed first

Nothing.

## How it was attacked

A second reader wrote the test of the deletion. Other groups are kept, and so are the present identity's replica, that of an identity which is still a member, and that of one which the catalog does not know. The test fails if either the group or the member's state is ignored.
By reading, a new replica's offer comes only from a leader whose disk is confirmed, after its new entry is committed, and no way was found to delete the last copy of an acknowledged point. A crash during the deletion was not run.
A disk that is full to its headroom still made no room, which is [L46](l46-a-full-disk-makes-no-room.md) and is fixed.
