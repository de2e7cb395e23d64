# W98: a window that had waited asked for a group that was gone

Area: Rules and the pager

## How it showed

In an attack on [W81's fix](w81-a-failing-recorder-moves.md), which caused it, in the simulated world. A reader with an `offset` waited in one window, some minutes after the gap of a deleted rule. Meanwhile the catalog finished a deleted group that had recorded the same metric.
The reader's rule then failed in that window, whose breach never paged.

## The cause

A window keeps the graph of groups with which it began, but looked those groups up in the newest catalog. It found nothing there, and followed a nil pointer.

## The fix

The successors are taken from the graph of the same catalog that is asked about them.

## The test

`TestAReaderGoesOnIfADeletedRecorderIsFinishedWhileItsWindowWaits`, in `internal/ruler`, misses its page without the fix.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

A second reader looked for other panics, by reading only, and found none. Each group that is looked up comes from the graph of the same catalog, and has a revision. A step of a deleted tenant ends before its window.
An empty answer to `alert.recordings` reads as rules without results, and an answer to `alert.gaps` may name a group that the catalog lacks.
