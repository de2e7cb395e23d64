# D5: a restore from the bucket succeeded with less, if a listing was short

Area: Storage, backups and imports

## How it showed

With one partition's listing empty, it restored 44 of 100 points and exited with 0. A 404 for the documents dropped the dashboards.

## The cause

No list was taken for an empty partition, and no object for no documents.

## The fix

Every partition saves its documents, so missing ones are reported. They now say whether the partition has blocks, and a listing without a list of blocks is reported if they do, or if it shows blocks. See also [S4](s4-restore-stops-at-a-refusal.md), for how a restore goes on and what it reports.

## The tests

`TestARestoreFromTheBucketDoesNotSucceedWithLess` is the first case, on real processes. It fails with the program from before the fix.

## What it cost

A restore from a cluster that was lost in its first ten seconds exits with 3.

## What failed first

Nothing.

## How it was attacked

By reading, a listing that hides only the newest list, in the minute before the one before it is deleted, is not noticed. It gives the partition as it was one list earlier.

A second reader ran the first case again as it was written, and it passed. A listing that lagged gave a short restore with status 0 on real processes. That is [D10](d10-lagging-listing.md), which is fixed.
