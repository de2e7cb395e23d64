# W85: a moved recorder that has no series holds its readers

**This bug is open.**

## How it showed

In an attack on [W81's fix](bug-w81-a-failing-recorder-moves.md), which caused it. The only series of the recording rule `load > 0` was left out, and then ended. A minute later the rule moved to another group, where it worked and rightly gave nothing.
An alert that counts its metric had a breach of 40 s some two minutes after the gap, which never paged. It did with room for the series.

## The cause

If a rule has left its group and another records its metric, the gap lasts while that metric has no series, for up to five minutes. A successor that gives nothing leaves the same points as one that fails.

## What was tried

We took out that clause of `seesLastPoints`. The breach then paged, but the case of `TestTheGapOfARecorderThatLeavesLastsUntilItsLastPointsAreReplaced` in which all series were left out paged falsely. That is worse, so the clause stays.
As for what is left of W81, a rule would have to keep the window of its first result. That is a new format, and was not built.

## The test

`TestAReaderGoesOnIfTheSuccessorOfARecorderWorksAndHasNoSeries`, in `internal/ruler`, is marked as expected to fail.
