# Y5: an import brought back deleted points, and dropped ones that were sent again

Area: Storage, backups and imports

## How it showed

A series had two numbers in Prometheus's log and the deletion named one, so 60 deleted points were imported. And 31 points that were sent again after a deletion were left out.

## The cause

The reader kept tombstones by number, and for ever.

## The fix

The log's reader in `internal/transfer/promdir` now keeps series by their labels, and maps each number to the series that has it at that place in the log. A tombstone belongs to the labels, covers the points that precede it, and is forgotten once the blocks reach past it.

## The tests

`TestADeletionCoversASeriesThatHadComeBack` and `TestADeletionSparesWhatWasSentAgainLater` are the first cases, and failed without the fix.

## What it cost

The reader keeps the labels of every series in the log, also of those that `--match` leaves out.

## What failed first

Nothing.

## How it was attacked

In a trial of these rules, 11 of 2,490 random folders still differed from Prometheus, each with deletions and by one out-of-order point, against 31 before. `TestARandomFolderGivesWhatPrometheusAnswers` is such a trial, and 2 of its first 600 seeds differed in that way. In both, an out-of-order point had been deleted, and Prometheus answered with it again after a restart, while the import left it out. The test now allows for that, and for nothing else.

A second reader ran the Go tests that first showed it again as they were written, and 300 random folders against Prometheus's own database. All passed. The reader of the log was read, and nothing else was tried.
