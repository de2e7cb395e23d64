# Q28: series that had ended up to an hour before made a query of pairs exceed its memory

Area: Queries, the UI and the commands

## How it showed

A second reader of [Q9](q9-slow-pair-counts-twice.md) asked for `sum(rate(n[5m]))` over ten pairs, 45 minutes after 3,000 other series of that metric had ended. On a node with 1 MiB for queries it was refused, and so was a rule with 512 KiB. `16d2cac` answered both. After a burst of series, the same would happen at any scale.

## The cause

Halves are now looked for 62 minutes back, and not 31. Each series that was found was charged the 96 bytes that joining a pair takes, though one that has no partner in the range is dropped at once.

## The fix

The table of pairs is sized for the series that have lived in the range, and only those are charged in full. Any other is charged the 8 bytes that it needs.

## The tests

`TestSeriesThatEndedLongAgoTakeLittleOfAPairQuerysMemory` in `internal/query` failed without the fix. The first case now passes and fails at the same five limits, from 256 KiB to 4 MiB, as on `16d2cac`.

## What it cost

The series are gone through once more, which we did not time. One that ended 31 to 62 minutes before the range still costs 8 bytes more than it did, and its labels too if it has left memory. We did not measure that last case.

## What failed first

Nothing.

## How it was attacked

A second reader undid the fix, and saw the test fail. They then tried the case that had not been measured, and the query was still refused. It is the usual case after a burst, and is [Q30](q30-a-burst-on-disk-refused-a-query-of-pairs.md).
