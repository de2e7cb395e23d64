# L18: with the smallest limits, a replica in the log's simulation might never catch up

Area: Joining, replacing and recovering

## How it showed

One of 9,000 seeds ended with "no healing": a learner stayed about 100 entries behind, so a move never ended. No check of safety failed. It needed messages of 128 bytes, where a node's are 512 KiB.

## The cause

A leader reads old entries back from its log one read at a time, for all a group's followers in turn, and each read fetched one message's worth. A small read takes as long as a larger one. A trace showed two to six entries a read, five times a second, which is about what the clients send.

## The fix

Such a read now fetches at least 4 KiB, however small the messages are. So does a read of a snapshot for another replica, whose rest is kept for the next chunks. The test's limits, pace and seeds are unchanged.

## The tests

`TestReplicasCatchUpThroughTheSmallestMessages` in `test/sim/logs` gives every seed such limits. It failed at seed 41 without the fix, and passes. The original seed had stopped failing earlier, as other fixes had shifted its timing.

That story also passed for 2,000 seeds. Of seeds 1 to 3,500 of the whole simulation, one did not heal for another reason, which was partly [a mistake in the test](../changed-fault-tests.md#a-snapshot-cannot-come-faster-than-its-limit), and partly [L38](l38-snapshots-that-share-the-limit-all-come-late.md).

## What it cost

Nothing on a real node, whose reads were larger already.

## What failed first

We first suspected that the test's estimate of capacity counts a replica as behind only beyond 100 entries. Lowering that to 20 changed nothing. Reading four messages ahead was [rejected](../changed-fault-tests.md) for its memory on real nodes.

With the floor on reads of the log alone, two of 2,000 seeds of this story still did not heal. Seed 754 was another bug, [L34](l34-an-ended-transfer-finds-damage.md). In seed 852 a snapshot took 19 s to fetch, one read for each 256 bytes, and the log had turned over by then. That led to the floor for snapshots.

## How it was attacked

A second reader took both floors away, and saw the story fail at seed 41 again. Following up the seed that had been put down to the test found L38.
