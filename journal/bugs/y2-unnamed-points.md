# Y2: an import dropped points whose series the log does not name, in silence

Area: Storage, backups and imports

## How it showed

Prometheus 2.53 can leave points in its log whose series has no record, and still answers with them. Imports lacked points in 70 of 750 random histories, and reported nothing.

## The cause

The reader took an unknown number for a series that `--match` excludes.

## The fix

It counts such points, sends all the others, and the command names the count, advises remote read or a snapshot, and exits with 3. The labels are nowhere in the log, so the points cannot be imported from it.

## The tests

`TestPointsWhoseSeriesTheLogDoesNotNameAreNotLeftOutInSilence` builds such a log by hand, and failed without the fix. The random histories were not run again.

## What it cost

An import may exit with 3 for points that are also in a block. A trial of this rule did so for 11 of the 750 histories.

## What failed first

Nothing.

## How it was attacked

Numbers that Prometheus gave up when it moved their series to a block are not counted, and `TestADeletionInABlockOfStaleSeriesHolds` checks that.

A second reader ran the Go tests that first showed it again as they were written, and 300 random folders against Prometheus's own database. All passed. The reader of the log was read, and nothing else was tried.
