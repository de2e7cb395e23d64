# T1020: renaming a slow recorder that had yet to begin stalled its readers' groups

Area: Rules and the pager

## How it showed

An outside test of the fixes to pages saw it in 4 runs of 4, also in 1a1dfa2e. A group with an interval of five minutes is made, and renamed before its first window. Every group that reads its metric then stops until the new group's first window, with the alerts that do not read it.

## The cause

A group that loses a recording rule waits for the first window of any other that records the metric, to learn which of its series go on. Its readers wait for it. It did so even if it had no series.

## The fix

A group without series gives way as soon as the watermark has passed its end. One that has series still waits, which is [T1021](t1021-a-new-slow-recorder-holds-a-deleted-ones-readers.md).

## What it cost

Nothing.

## The test

The scenario `renamed-before-it-began` in `internal/ruler`. Without the fix, a breach at 20 s had not paged by 60 s.
