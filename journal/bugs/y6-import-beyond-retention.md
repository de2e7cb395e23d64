# Y6: an import left out all that was beyond the retention, and exited with 0

Area: Storage, backups and imports

## How it showed

An import from a URL copied 360 of 2,160 points without a remark. A folder with only a log was as silent.

## The cause

Only the beginning of a folder's first block was compared with the retention.

## The fix

Unless `--start` is given, the command looks for one earlier point of the selected series, says so before it copies, and exits with 3. A server is asked in spans that begin at a minute and double, back to 1970. Asking only for the last hours before the cutoff would miss a source with a gap, and one request for all of it could exhaust a server that does not stream.

## The tests

`TestAnImportFromAServerSaysThatItLeftOutOldPoints` and `TestAnImportOfALogSaysThatItLeftOutOldPoints` are the first cases. They and `TestAnImportFindsOldPointsBeyondAGap` failed without the fix.

## What it cost

Up to 25 more requests, or one more reading of a folder's log. A server that refuses a long span is taken to have older points, so the import exits with 3 unless `--start` is given.

## What failed first

Nothing.

## How it was attacked

With a gap of 65 days, and with a `--match` that no old point passes, which must exit with 0.

A second reader ran the first cases again as they were written, and they passed. Nothing else was tried.
