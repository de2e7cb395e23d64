# C16: `recover-reset` asked nothing of the answers after its restore

Area: Checking the fixes

This was a bug of the second checker, and not of the server.

## How it showed

The story passed, but in its record both answers after the restore were marked. The judge does not hold a marked answer to the points that it is owed, so a restore that filled in nothing would have passed.

## The cause

Since [L55](l55-a-recovery-leaves-short-answers.md) the story accepts the loss once the nodes are up. The restore then put back the earlier settings, and with them the marks.

## The fix

The story accepts the loss again after the restore, as the guide says.

## The tests

The story itself, with seed 1. Both answers are now complete, and the judge checks 64 points for the promise G1, where it checked 32.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

A second reader read the change, and did not run the story. It only ends marks, so the judge holds more answers to their points and none to less. The story would still pass if those answers came to be marked again for another reason.
