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

## Followers with different lists

That case was real. `TestARescuedPointStandsThoughTheFollowersHaveDifferentLists` in `internal/shard` read the second value after the rescue. From cluster version 6, a follower's answer says whether it still had all that the lost block was made of, and the leader puts such an answer first. That follower has every first value, in the right order. The cost is one more field in the answer.

We did not order the answers by the age of the followers' lists. By reading, the older list's block with the first value can be gone, while the newer list has what that was merged into.

A second reader saw the test fail without this fix. They then had each of the two followers adopt every subset of the first two lists, and read all three replicas after the rescue. The later value stood in 8 of those 16 cases before the fix, and in 4 with it.
In those four both followers had given up their files for the block with the first value, so neither had it to save. No case became worse. By reading, a follower of an older release never claims to have all, and an older leader ignores the claim. They tried no real nodes, and no deletions.

## What is left

If no follower has all the points, or before version 6, the order of the answers still decides. `TestARescuedPointStandsThoughNoFollowerHasAllOfTheLostBlock` shows it, and is marked as expected to fail. A block does not record which periods it was made of, so the leader cannot tell which value came first. That would be a new format, and was not built.
