# Q30: a burst of series that had left memory still made a query of pairs exceed its memory

Area: Queries, the UI and the commands

## How it showed

We found it by attacking the fix of [Q28](q28-ended-series-took-a-pair-querys-memory.md). Its case was played again with 200 bytes of labels for each of the 3,000 series, and a snapshot after they had been forgotten. `sum(rate(n[5m]))` over one pair was refused 45 minutes after they had ended. A burst's series are too many to linger in memory, so this is what a real one does.

## The cause

The search for halves goes 62 minutes back. It copied the labels of every series that it found on disk, and only then dropped those that had no partner in the range.

## The fix

The first search, which is of the range itself, has already found the pairs that matter. The wider one now skips a series on disk unless it belongs to one of those.

## The tests

`TestABurstThatHasLeftMemoryTakesNoneOfALaterPairQuerys` in `internal/query` failed without the fix. `TestAHalfThatHasLeftMemoryStillExcusesItsPartner` fails if the search skips too much.

## What it cost

Eight bytes for each series in the range of a query of pairs, which are sorted if the wider search finds anything on disk. We did not time that. The burst's index is still read, so it costs such queries time for an hour.

## What failed first

The first test passed without the fix, because nothing had told its shard to forget the series.

## How it was attacked

A second reader took the filter out, and the test failed. By reading, it skips only series that `numberPairs` would have dropped, or that were first written after the query began, and a collision of hashes only keeps one more. They found nothing.
