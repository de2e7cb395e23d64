# T1187: a sender without a scope took its neighbour's version

Area: Queries, the UI and the commands

An outside test of the fixes to the intake found it. No release had it.

## How it showed

OTLP without a `scope` was batched behind other services' scopes of differing versions. Its one counter became two: a sum of 2,570 for 1,290.

## The cause

The decoder kept the last scope's version, so the sender seemed to take turns with itself.

## The fix

**The rule:** no series is renamed on suspicion. The label `tidemark_sender` [was taken out again](../senders-that-take-turns.md#why-it-was-undone). The cost is that T627, Y640, A7, A10 and T732 are open in full.

## The test

`TestASenderWithoutAScopeIsNotNamedByItsNeighbours` in `test/cluster`.
