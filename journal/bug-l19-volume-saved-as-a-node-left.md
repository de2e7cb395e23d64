# L19: a volume that was saved just as another node left can be rolled back unnoticed

**This bug is open.**

## How it shows

One node leaves. Within about three seconds of that, a second node's volume is saved. Later it is rolled back to that snapshot while the third node is down. The first two then go on, and their complete answers lack what the second and third had acknowledged. When the third returns its replicas halt, and an operator must choose a side. The same goes for a snapshot of a stopped node, if the first node is cut off before that one restarts, and for any snapshot from the first node's absence if the third returns with an empty disk.

## The cause

It cannot be told from a power cut. Suppose that all three nodes lose power at the moment of the snapshot, and the third stays down. The first two then start from the very same bytes, and exchange the very same messages, as after the rollback. After the power cut they are a live majority with all that was acknowledged, and must go on. So any rule that lets them do that also lets the rollback go on.

## The test

`TestAVolumeSavedAsANodeLeftLosesNothing` in `internal/multiraft`.

## What was tried, and what is planned

The fix of [P3](bug-p3-old-disk-forks-the-log.md) narrowed this from the first node's whole absence to those seconds. Closing it takes a counter that survives a power cut and is not on the volume. One in `/dev/shm` was tried, and is lost at every reboot. Nothing more is planned.
