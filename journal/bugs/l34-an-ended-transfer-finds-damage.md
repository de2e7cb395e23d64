# L34: a read that outlasted its snapshot's transfer marked a sound replica as damaged

Area: Joining, replacing and recovering

## How it showed

Seed 754 of the story of [L18](l18-the-smallest-messages-never-catch-up.md) never healed. One replica was damaged and one was behind. The third, which no fault had damaged, then stopped serving as damaged too, and nobody was left to copy from.

## The cause

That node had stalled while it read a file for another. The transfer timed out, so the next snapshot was free to delete the file. The read then found it missing, and the node checked its disk against the old manifest.

## The fix

A transfer that has ended checks nothing, since its files are no longer kept for it.

## The tests

`TestAMissingFileIsDamageOnlyWhileItsTransferLasts` in `internal/multiraft/core` was seen to fail without the fix. The seed was run again, and heals.

## What it cost

Nothing. A file that really is missing is found by the next transfer.

## What failed first

Nothing.

## How it was attacked

A second reader read the change, and saw its test fail without it. No new case was tried.
