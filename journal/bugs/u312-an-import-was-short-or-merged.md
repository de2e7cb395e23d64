# U312: an import that exited with 0 was short, or merged two series

Area: Storage, backups and imports

**Fixed.**

## How it showed

Behind a proxy that ended one answer before its first frame, an import had 1,161 of 1,761 points. With `--label cluster=eu`, `x` and `x{cluster="eu"}` of a write-ahead log or a remote read became one series. A backfilled block beside one of out-of-order points could hide a log's points.

## The cause

An empty stream has no end marker, and only the series of blocks were compared. The empty parent of an out-of-order block was taken for a real one.

## The fix

[The design's page](../an-import-that-is-whole.md#what-a-second-tester-found) has it. The tests are `TestAStreamThatBreaksOffBeforeItsFirstSeriesIsNotTakenForEmpty`, `TestABlockOfOutOfOrderPointsHidesNothingOfTheLog` and `TestAnAddedLabelMergesNoTwoSeriesOfOneTime` in `internal/transfer`.
