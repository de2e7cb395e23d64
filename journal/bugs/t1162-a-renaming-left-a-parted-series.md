# T1162: a change of naming did not end a parted sender's series

Area: Queries, the UI and the commands

An outside test of the fixes to the operator's tools found it. No release had it.

## How it showed

Two workers shared a series until one got `tidemark_sender`. The operator then promoted `process.pid`. The labelled series went on counting, so a sum was 60 for 40, and paged. (1a1dfa2e pages too, for the cause of T231.)

## The cause

The former names of a request's series were worked out without that label.

## The fix

**The rule:** no series is renamed on suspicion. The label `tidemark_sender` [was taken out again](../senders-that-take-turns.md#why-it-was-undone). The cost is that T627, Y640, A7, A10 and T732 are open in full.

## The test

`TestASettingThatPartsTwoSendersEndsAllTheirFormerSeries` in `test/cluster`.
