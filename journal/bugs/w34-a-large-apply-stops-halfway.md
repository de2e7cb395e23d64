# W34: a large `tidemark rules apply` stopped halfway, with no fault

Area: Rules and the pager

## How it showed

On a node of 256 MiB, a file of 100 groups with 20 alerts each was applied, and then applied with new thresholds. That ended with 503 after most of the groups, and left the others as they were.

## The cause

Since [W25's fix](w25-an-edit-without-a-kept-revision.md) an edit is refused while earlier definitions fill the tenant's share. A large apply fills it by itself, and the command tried nothing again.

## The fix

The command waits for room, for up to 15 minutes for each group, and says so. Any other error still ends it at once.

## The tests

`TestApplyWaitsForRoomButForNothingElse` is in `internal/cli`. `TestEditsThatFillTheCatalogInAHoldLoseNoPageAndTheCommandWaitsForRoom`, on real nodes, failed before the fix. The first case was run again with five edits in a row, which took from 3 to 13 seconds each.

## What it cost

In a hold, the command may wait for 15 minutes before it fails. Other clients must repeat the 503 themselves.

## What failed first

Nothing.

## How it was attacked

A second reader only read the change. It repeats nothing but a refusal for room, after which the same request is safe. They found nothing.
