# D58: after an upgrade, a rescue kept the later of two values though a follower had all the points

Area: Storage, backups and imports

It came with the third step of [the fix of D26](d26-rescued-points-come-last.md#the-fix), and was never released.

## How it showed

A second reader found it by reading, and then played it in one process. Two periods are sealed before cluster version 7, and three after it. The last two of those have different values for one time. Purges merge each with one of the old blocks, and the two results are merged again, into a block that is lost.
One follower still has all that it was made of, and another has only the block with the second value. After the rescue the second value stood. Without the third step the first did.

## The cause

A block that begins before the upgrade has no first period, and so goes ahead of the rescued blocks that have one. That is right only if it has the first value that was sent since it began. The rule about merges which sees to that did not apply to such a block.

## The fix

It now applies. A block without a first period began before every period that is recorded, so any block with a last period reaches into it.

## The test

`TestAWholeRescueStandsAgainstABlockThatBeganBeforeAnUpgrade` in `internal/shard` read the second value without the fix.

## What it cost

Old blocks are merged with new ones by the same rule as those are with each other. In the model of [D26](d26-rescued-points-come-last.md#how-it-was-attacked), with an upgrade on the 17th day, that changed the number of blocks and of points written by at most 4%.

## What failed first

Nothing.

## How it was attacked

Another reader gave the random test of merges an upgrade, between its 2nd and its 21st period, and ran 6,000 seeds. After each merge they checked that the list reads the first value of every time, and that each value from after the upgrade is the first since then, or since its block's first period.
No seed had a wrong value, against 872 without the fix. No merge had too many series, and merging always ended. That model was not kept, and no real nodes were used.
