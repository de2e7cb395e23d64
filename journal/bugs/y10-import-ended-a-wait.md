# Y10: an import ended the wait for a sender whose node was lost

Area: Late data

## How it showed

A sender knew one node, which failed while its history was being imported. `absent_over_time` paged 97 s later. Without the import it had not after four minutes.

## The cause

A series remembers its last write, and a backfill counted as one. So the series seemed to have turned up elsewhere, and passed for the output of a rule.

## The fix

A backfill leaves alone what a live series remembers. Its batches now carry a tag, since a rule's output must still take a series over: that happens when recording rules move here from Prometheus.

## The tests

`TestAnImportDoesNotEndTheWaitForASenderOfALostNode` on real processes. It fails on 18c2b0d, and passes now. `TestWhichWritesTakeASeriesOffItsIntakesRoll` has each kind of write, before and after the change of version.

## What it cost

It needs cluster version 3.

## What failed first

Nothing.

## How it was attacked

Resharding signs a series off its old partition with a batch that has no points and no intake. That must still count, and does.

A second reader ran the test that first showed it again, as it was written, and it passes. Beyond that the fix was only read, and nothing was found.
