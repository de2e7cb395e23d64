# L26: an old copy went on as soon as an empty node stood in for the one that it awaited

Area: Joining, replacing and recovering

## How it showed

One node lagged, and a second returned with an old copy of its folder, as in [P3](p3-old-disk-forks-the-log.md). The third started without its volume. The first two went on, and answered with 100 of 200 points as complete.

## The cause

A node stopped waiting for a member at whose address it found an empty node. That is needed after plain crashes, but it also applied to a folder that was known to be a copy.

## The fix

A copy waits until that member returns, or the operator removes it or names it in `recover --lost`.

## The tests

`TestACopiedFolderDoesNotTakeAnEmptyNodeForTheOneItAwaits` in `test/cluster` is that case. It was seen to fail without the fix. It passes, and all points are back once the volume is.

## What it cost

A folder that is moved while another node's disk is being replaced needs `recover --lost`.

## What failed first

Nothing. A volume that was rolled back still goes on in this case. It cannot be told from a power cut after which the third disk is lost, so that belongs to [L19](l19-volume-saved-as-a-node-left.md).

## How it was attacked

Only by that test.

A second reader restarted the copy twice while it waited, on real processes. It still waited, and no answer was marked complete. `recover --lost` then ended the wait, with the 100 points that the two survivors had.
