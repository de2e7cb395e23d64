# T1181: a mirrored Influx bucket was stored twice behind a balancer

Area: Queries, the UI and the commands

An outside test of the fixes to the intake found it. No release had it.

## How it showed

With `influx_bucket_label=false`, a sender wrote 60 lines to two buckets each, through three nodes in turn. There were 114 points, and a sum of 50 was 100.

## The cause

A node knew a mirror only if it saw both copies of one time. None did, so each saw two buckets take turns.

## The fix

**The rule:** no series is renamed on suspicion. The label `tidemark_sender` [was taken out again](../senders-that-take-turns.md#why-it-was-undone). The cost is that T627, Y640, A7, A10 and T732 are open in full.

## The test

`TestMirroredBucketsAreStoredOnceBehindABalancer` in `test/cluster`.
