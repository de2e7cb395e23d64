# W84: a failing recorder was mended or dropped, and its readers missed a breach

Area: Rules and the pager

## How it showed

In an attack on [W81's first fix](w81-a-failing-recorder-moves.md), which caused it. A recording rule failed after series had been left out. It was then dropped, or replaced by one that worked in another group.
Three minutes later an alert that read its metric had a breach of 40 s, which never paged. It did before that fix.

## The cause

The gap of a rule that was failing as it left counted for five minutes after its last points, though those had been replaced or ended.

## The fix

It is the present one of W81: the gap lasts only while those points are the newest.

## The tests

The two cases of `TestTheGapOfARecorderThatLeavesLastsUntilItsLastPointsAreReplaced`, in `internal/ruler`, whose old rule has failed miss their page without the fix.

## What it cost

Nothing beyond what W81's page says.

## How it was attacked

A second reader found that a working successor still held the readers if it had no series, which is [W85](w85-a-successor-without-series-holds-its-readers.md).
