# D10: a restore from the bucket took an older list if the listing lagged

Area: Storage, backups and imports

## How it showed

This was left by the fix of [D5](d5-short-listing.md). With a listing from before the last list was saved, a restore loaded 100 of 200 sealed points, and exited with 0.

## The cause

Only the listing said which list was the latest.

## The fix

Each save also writes the list's name to the object `latest`, and a restore reads that beside the listing. It takes the higher version of the two, so a late PUT of that object does no harm. Recording the version in the documents would make a restore complain of a list that was merely not saved yet.

## The tests

`TestARestoreFindsTheLatestListThoughTheListingLags` is the first case, on real processes and a real S3 server, and failed without the fix.

## What it cost

One more PUT and GET for each saved list, and one more object for each partition. Earlier releases ignore it, and their buckets are read as before.

## What failed first

Nothing.

## How it was attacked

D5's three cases still pass, in one of which the object gets 404.

A second reader ran the first case again, and restored healthy clusters of one and of three nodes into new ones, also with junk in `latest`. Every point came back.
