# T605: after a lost block is given up, answers have a value that got 400

Area: Storage, backups and imports

**Fixed.**

## What was wrong

After you give up a lost block, a second value that got 400 can be read in place of the lost one. That takes a block that could not be read when the refused value was sealed, within about an hour of the 400, or a value that an earlier release has sealed. Delete that point before you restore a backup.

## How it showed

A series got 1, and after that was sealed, 666 for the same millisecond, with 400. The first block was lost and given up. A complete answer then had 666.

## The cause

The refused value was sealed like any other, and only the order of blocks hid it. **The rule:** a value that has lost is not kept.

## The first fix

A seal compares a period's late points with the earlier blocks of their times, in all incarnations of their series, and leaves out those that lost. Of a tally it leaves out the deltas that do not count. It keeps a retry of the first value.
It drops only what queries already hid, so replicas of two releases give the same answers, and no switch is needed.

| Option | Why not |
|---|---|
| Seal a stale marker in the loser's place | It would make a restore's true value get 400. |
| Seal the winner's value in its place | Which lost points come back would depend on what had been refused. |
| Stop sealing while an earlier block cannot be read | One lost block and one late point would fill the disks. |

## What that left

Once the first value is lost, nothing records that the second was refused. The seal reads through the cache, where reading back has left the first value, which narrows the gap. To close it, the leader would have to log each refusal before it answers. That is a new kind of entry and new state in snapshots, and it is not built.

## What it costs

A seal reads a series' earlier chunks if it has a point within an earlier block's span, and that block's index if a forgotten series may reach so far. We did not measure that. No format changes.

## The tests

`TestARefusedValueOfAnyKindDoesNotOutliveTheFirst` in `shard`. `TestWithABucketWhatIsAcknowledgedIsReadAndWhatIsRefusedNeverIs` ends each seeded history by giving up all blocks in a random order.

## What fixed the rest

[The second value no longer enters the log](../comparing-before-the-log.md), unless it shares a block with the first. `TestARefusedValueIsNotReadThoughTheFirstIsLostBeforeTheNextSeal` in `shard` and `TestASecondValueNeverEntersALaterPeriod` in `intake` show it. What an earlier release has sealed stays as it is.
