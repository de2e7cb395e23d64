# E505: senders that stay with the old cluster leave unmarked gaps

Area: Joining, replacing and recovering

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** An ordinary fault: a promotion during a cut
- **Promise:** B1, B10

If some senders stay with the old cluster, the new one's answers after the gap lack their samples, unmarked. It pages for their hosts. The old cluster pages for those that left.

## The cause

`noteGap` ended the mark with the wait for the senders, which proves nothing about the old cluster. Rules judged all hosts once that wait was over.

## The fix

The gap has no end until the old cluster's partitions are fenced and the fill is done, so all answers about the present are marked. A series that was running when the copy ended and has no point since the promotion has an open gap, which holds its alerts until then, for two hours at most. See [What a takeover keeps](../what-a-takeover-keeps.md).

The old cluster still pages for the senders that have left it, as the manual says. It has the same evidence as if they had died.

## The tests

`TestATakeoverHoldsOnlyTheAlertsWhoseSeriesLackSamples` and `TestRecordsThatReadAPromotionsGapAreMarkedInBothClusters`.
