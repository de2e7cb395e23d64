# T1430: a deletion that failed in an outage made reset groups skip that outage

Area: Joining, replacing and recovering

## How it showed

An outside test of the fixes to the operator's tools found it. A partition was lost, a deletion got 503, and the partition was reset. Its groups never paged for a breach in the outage. No release had it.

## The cause

The fix of T943 noted how far a deletion reaches before it began, and took the present for a watermark that it did not know.

## The fix

*A group skips only what a finished deletion is known to have reached.* That time is now noted with the deletion's end, and only from a watermark that the node has read.

## What it cost

A reset can bring back the records that a failed deletion had hidden, or one whose node lost sight of a partition just as it ended.

## The test

`TestADeletionThatFailsInAnOutageMakesNoGroupSkipIt` in `test/cluster`.
