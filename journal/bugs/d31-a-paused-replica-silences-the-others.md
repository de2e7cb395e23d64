# D31: one paused replica took the others' say about a block away

Area: Storage, backups and imports

## How it showed

We found it by attacking the fix of [D27](d27-majority-with-a-copy-of-the-bucket.md). Two replicas had a copy of the bucket, and one of them was paused. The other had two blocks to drop, of which the original bucket had only the first. It dropped both, although the third replica was answering and lacked the second. Those points were then only in the copy of the bucket.

## The cause

So that a paused replica would be waited for only once, nobody at all was asked about the remaining blocks after a call had timed out.

## The fix

Only the replicas whose calls have timed out are left out from then on.

## The test

`TestAReplicaThatDoesNotAnswerTakesNoOthersSayAway` in `shard` is the first case. It failed before the fix, and passes now. We did not run it on real processes.

## What it cost

While a replica is paused, the others are still called for each copy that is dropped.

## What failed first

Nothing.

## How it was attacked

A second reader undid the fix, and saw the test fail. They then silenced the replica that lacks the block, and not one that has it. Every copy was dropped, which is [D33](d33-a-dispute-ended-with-a-silence.md).

By reading, a replica whose bucket takes over two seconds for every answer never has a say. That is part of what is left of [D27](d27-majority-with-a-copy-of-the-bucket.md). Nothing was run on real processes.
