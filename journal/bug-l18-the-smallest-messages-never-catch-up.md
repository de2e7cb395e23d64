# L18: with the smallest limits, a replica in the log's simulation may never catch up

**This bug is open.**

## How it shows

One of 9,000 seeds ended with "no healing": a learner stayed about 100 entries behind, so a move never ended. No check of safety failed. It needs messages of 128 bytes, where a node's are 512 KiB.

## The cause

We first suspected that the test's estimate of capacity counts a replica as behind only beyond 100 entries. Lowering that to 20 changed nothing. A trace showed the leader reading back two to six entries at a time, one read after another, five times a second. That is about what the clients send at the least pace, which the test demands whatever its estimate says.

## The test

`TestReplicasCatchUpThroughTheSmallestMessages` in `test/sim/logs`, which gives every seed such limits. Four of its first 60 fail. The original seed no longer does, as other fixes have shifted its timing.

## What was tried, and what is planned

Reading further ahead was [rejected before](changed-fault-tests.md) for its memory, and so was a lower pace in the test. Neither was tried again. Seed 3589, which did not heal either, ended with a group's only voter marked as damaged. It passes now.
