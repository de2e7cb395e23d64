# D26: a rescued point gave way to a later one with its timestamp

Area: Storage, backups and imports

## How it showed

We found it by reading the fix of [D22](d22-follower-that-never-saw-a-lost-block.md). A series had two values for one time, the first in the lost block and the second in a later one. After the rescue, reads gave the second.

## The cause

Of two such points the earlier block's stands, and the rescued blocks were added at the end of the list. Nothing said where they belonged, since a block did not record which periods it was made of.

## The fix

It came in three steps.

1. The rescued blocks take the lost block's place in the order, and hold only the lost blocks' tenants and times.
2. From cluster version 6, a follower's answer says whether it still had all that the lost block was made of, and the leader puts such an answer first.
3. From cluster version 7, the list records each block's first and last period. A rescued block goes behind every block that begins with an earlier period, whether that was rescued too or was never lost.

The third step is right only if each block has, for each of its points, the first value that was sent since its first period. Merging could break that. If periods 1 and 3 were merged, and then 2 and 4, the second block began with period 2 and had a value that period 3 had sent before. So a merge now takes in such an earlier block too. If that block lies outside the run that is being merged, the run is divided instead.

## The tests

These are in `internal/shard`, and each failed without its part of the fix. None was played with real processes.

- `TestARescuedPointStandsAgainstALaterOneWithItsTimestamp` is for the first step, and `TestARescuedPointStandsThoughTheFollowersHaveDifferentLists` was for the second.
- `TestARescuedPointStandsThoughNoFollowerHasAllOfTheLostBlock` was the marked test, and passes unchanged. `TestTheEarliestValueThatAnyFollowerHasKeptStands` tries six pairs of lists.
- `TestARescuedPointGivesWayToAnEarlierOneThatWasNotLost` shows the bug's mirror image, which we found while writing the third step. A single follower saved a second value from its own files, and that went ahead of a sound block with the first.
- `TestARescuedPointStandsAgainstABlockThatBeginsEarlierAndEndsLater`, and its like with another follower's block, are for the rule about merges.
- `TestEachBlockHasTheFirstValuesSinceItsFirstPeriodHoweverItIsMerged` in `block` seals, purges and merges at random. It also checks that no merge has too many series, and that merging ends. It has 200 seeds, and passed once with 40,000.

## What it cost

One more field in a follower's answer, and from cluster version 7 about eight bytes for each block in the list. Where periods interleave, a merge may rewrite a block more, or leave a window in more blocks. A model, described below, had up to a tenth more blocks.

## What failed first

The first step put the blocks of two followers in the order of their answers, and the second did so if neither had all. The age of a follower's list does not tell the order either: the older list's block with the first value can be gone, while the newer list has what that was merged into.

The first form of the rule about merges always took the earlier block in. The random test then found merges of more series than `MaxNewSeries`, which bounds a node's memory. That is why runs are divided.

## How it was attacked

A second reader saw the tests of the first two steps fail without them. They had each of two followers adopt every subset of the first two lists, and read all three replicas after the rescue. The later value stood in 8 of those 16 cases before the second step, and in 4 with it.
In those four both followers had given up their files for the block with the first value, so neither had it to save. By reading, a follower of an older release never claims to have all, and an older leader ignores the claim. They tried no real nodes, and no deletions.

Another reader attacked the third step, and found [D58](d58-a-rescue-after-an-upgrade-kept-the-later-value.md). They also ran the planning of merges over a model of 40 days and four tenants, with and without periods, for four seeds of each of eleven mixes of late points, imports, purges, changes of retention and short-lived series. Merging always ended.
With only late points, alone or with purges or short-lived series, the blocks and the points written were as many as before. With imports or changes of retention, up to 6% more points were written. There were up to 5% more blocks, and 10% more with everything at once. The model was not kept.

## What is left

A block that has points from before cluster version 7 has no first period, since blocks are never converted. If it is lost, and no follower has all of it, the order of the answers still decides. That is [D65](d65-a-rescue-of-old-blocks-keeps-the-later-value.md). If no replica has kept the first value, that is lost with the block, and a later one stands.
