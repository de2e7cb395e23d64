# G301: an alert that also reads a record lost its late page to an unrelated old sample or edit

Area: Late data

## How it showed

An outside test of 5805f5d4 found it, in 2 of 2 runs, and its control passed. `load > on () group_left r:limit` never paged for a breach that came 60 s late, if another metric got a sample that was ten minutes old, or another rule's annotation was edited.

## The cause

A look left out every alert on records if any write was later than `confirm_seconds`, and all its windows before any edit of its group or of those that feed it.

## The fix

A breach that a look finds is now audited, as one in a window is: its recorders are evaluated again. Only an alert that reads records beyond [that audit's limits](e518-a-short-record-can-still-page.md) is still left out. The windows before an edit are left out only for an alert that can fire for lack of records.

## The test

`TestNothingUnrelatedCostsALateBreachItsPageOrMarksWholeRecords`.
