# D26: a rescued point gave way to a later one with its timestamp

## How it showed

We found it by reading the fix of [D22](bug-d22-follower-that-never-saw-a-lost-block.md). A series had two values for one time, the first in the lost block and the second in a later one. After the rescue, reads gave the second.

## The cause

Of two such points the earlier block's stands, and the rescued blocks were added at the end of the list.

## The fix

They take the lost block's place in the order, and hold only the lost blocks' tenants and times.

## The tests

`TestARescuedPointStandsAgainstALaterOneWithItsTimestamp` in `shard` fails if the blocks are added at the end, and passes.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

A second reader saw the test fail with the blocks added at the end. By reading, the blocks of two followers are put in the order of their answers. So a later value could still win if only the second follower has the earlier one, which takes followers at different old lists.

## What is left

That case is real. `TestARescuedPointStandsThoughTheFollowersHaveDifferentLists` in `internal/shard` reads the second value after the rescue, and is marked as expected to fail. With the two followers exchanged, it passes. No fix has been tried.
