# T1186: the sender's label took a valid series over its limit

Area: Queries, the UI and the commands

An outside test of the fixes to the intake found it. No release had it.

## How it showed

Two senders took turns in a series with 30 labels, which was `max_labels_per_series`. From its third export, one always got 400.

## The cause

Our own label was added before the limit was checked.

## The fix

**The rule:** no series is renamed on suspicion. The label `tidemark_sender` [was taken out again](../senders-that-take-turns.md#why-it-was-undone). The cost is that T627, Y640, A7, A10 and T732 are open in full.

## The test

`TestSendersInTurnsKeepTheirPointsAtTheLimitOfLabels` in `test/cluster`.
