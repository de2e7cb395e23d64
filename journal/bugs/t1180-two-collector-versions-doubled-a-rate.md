# T1180: two Collectors of different versions doubled a rate

Area: Queries, the UI and the commands

An outside test of the fixes to the intake found it. No release had it.

## How it showed

Two Collectors scraped one counter 7 s apart, and one was upgraded first. `sum(rate(requests[2m]))` was 20 for a true 10, for as long as both ran.

## The cause

Their scopes' versions took turns, so each got a series. Equal start times, and values that together never fell, were not looked at.

## The fix

**The rule:** no series is renamed on suspicion. The label `tidemark_sender` [was taken out again](../senders-that-take-turns.md#why-it-was-undone). The cost is that T627, Y640, A7, A10 and T732 are open in full.

## The test

`TestReportersOfOneCounterMakeOneSeries` in `test/cluster`.
