# Y4: series that Prometheus moved to a block during an import were lost

Area: Storage, backups and imports

## How it showed

With `stale_series_compaction_threshold`, an import got 0 of 101 points of an ended series, and succeeded.

## The cause

The import lists the blocks first and reads the log last. Meanwhile Prometheus wrote the series to a new block, and its tombstone to the log.

## The fix

Each segment is read only as far as it went before the blocks were listed, so both are of one moment.

## The tests

`TestSeriesThatPrometheusMovesToABlockDuringTheImportAreCopied` is the first case, and failed without the fix.

## What it cost

Points that Prometheus takes after the import has begun are not copied. Remote write is what brings those.

## What failed first

Nothing.

## How it was attacked

Ignoring such tombstones would bring back points that were later deleted in the block. `TestADeletionInABlockOfStaleSeriesHolds` guards against that.

A second reader ran the Go tests that first showed it again as they were written, and 300 random folders against Prometheus's own database. All passed. The reader of the log was read, and nothing else was tried.
