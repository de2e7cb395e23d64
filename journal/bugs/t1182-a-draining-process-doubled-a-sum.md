# T1182: a draining process doubled a sum, and paged

Area: Queries, the UI and the commands

An outside test of the fixes to the intake found it. No release had it.

## How it showed

A process exported twice after its successor had begun, and they differed only in a `process.pid` that was not promoted. Both reported 50. `sum(queue) > 80` paged, and the sum was still 100 four minutes on.

## The cause

The sender that returned first was moved to a new series. In a restart that is the one about to end, and nothing ended that series.

## The fix

**The rule:** no series is renamed on suspicion. The label `tidemark_sender` [was taken out again](../senders-that-take-turns.md#why-it-was-undone). The cost is that T627, Y640, A7, A10 and T732 are open in full.

## The test

`TestReportersOfOneCounterMakeOneSeries` in `test/cluster`.
