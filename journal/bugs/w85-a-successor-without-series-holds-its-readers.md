# W85: a moved recorder that had no series held its readers

Area: Rules and the pager

## How it showed

In an attack on [W81's fix](w81-a-failing-recorder-moves.md), which caused it. The only series of the recording rule `load > 0` was left out, and then ended. A minute later the rule moved to another group, where it worked and rightly gave nothing.
An alert that counts its metric had a breach of 40 s some two minutes after the gap, which never paged. It did with room for the series.

## The cause

If a rule had left its group and another recorded its metric, the gap lasted while that metric had no series, for up to five minutes. A successor that gives nothing leaves the same points as one that fails.

## The fix

From cluster version 8 the reader goes by whether the successor has had a result, and by whether the old rule had one after its gap. [W81's page](w81-a-failing-recorder-moves.md#the-fix) has the design and its cost.
That goes for an older gap and a merged one too. Before the upgrade is finalized, the reader waits as it did.

## The tests

`TestAReaderGoesOnIfTheSuccessorOfARecorderWorksAndHasNoSeries`, in `internal/ruler`, is the first case, whose gap ends before the move. The first case of `TestAReaderOfAMovedRecorderGoesOnUnlessASuccessorOwesAResult` has a gap that lasts until the move.
`TestAReaderAsksAnotherNodeForTheResultsThatItsOwnReplicaLacks` has the request between nodes. All three miss their page without the fix.

## What failed first

We took out that clause of `seesLastPoints`, with nothing in its place. The breach then paged, but the case of `TestTheGapOfARecorderThatLeavesLastsUntilItsLastPointsAreReplaced` in which all series were left out paged falsely.

## How it was attacked

A second reader found that the old question was still asked of merged gaps, though their successors' results answer it, and took it out for those. `TestTheReaderOfAMergedGapGoesOnOnlyIfTheSuccessorWorks` misses its page with it. [W81's page](w81-a-failing-recorder-moves.md#how-it-was-attacked) has the rest.
