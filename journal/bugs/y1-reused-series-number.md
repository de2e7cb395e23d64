# Y1: an import stored one series' points under another's name

Area: Storage, backups and imports

## How it showed

A real Prometheus 3.16 with `memory-snapshot-on-shutdown` answered 60 points of `orders_total` and 10 of `ALERTS`. The import exited with 0, and Tidemark had no `orders_total`, and 70 points of `ALERTS`.

## The cause

After a restart from a snapshot, Prometheus may give a new series the number of one that has left its head. Our reader kept the first record of each number.

## The fix

The log's reader in `internal/transfer/promdir` now keeps series by their labels, and maps each number to the series that has it at that place in the log. Reading only the last record of a number would be as wrong, for the earlier points.

## The tests

`TestASeriesThatGetsAnEarlierOnesNumberKeepsItsPoints` drives Prometheus's own database, and failed without the fix. It is the first case without the server's process, which was not run again.

## What it cost

The reader keeps the labels of every series in the log, also of those that `--match` leaves out.

## What failed first

Nothing.

## How it was attacked

We read the case of a point that comes before any record of its number. It is not given to a later series of that number, but reported, as in [Y2](y2-unnamed-points.md).

A second reader ran the Go tests that first showed it again as they were written, and 300 random folders against Prometheus's own database. All passed. The reader of the log was read, and nothing else was tried.
