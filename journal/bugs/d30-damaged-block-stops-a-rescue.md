# D30: a damaged block kept a lost one from ever being given up

Area: Storage, backups and imports

## How it showed

We found it by attacking the fix of [D22](d22-follower-that-never-saw-a-lost-block.md). The bucket had damaged one block, and lost a later one that a follower had never seen. The operator gave up the first. Every attempt to give up the second then failed, so its reads stayed marked, and the follower's files kept growing. No data was lost.

## The cause

The follower still read from a list with the damaged block, and took it for a source of the lost one's points, since the bucket listed it. It stays listed, because nothing older than a missing block is deleted.

## The fix

If building from a block fails, and no replica and no bucket has a good copy of it, the rescue goes on without it. A bucket that does not answer still stops the rescue.

## The tests

`TestADamagedBlockThatWasGivenUpStopsNoRescue` in `shard` failed without the fix, and passes. It has both a follower's rescue and a leader's.

## What it cost

Nothing is saved from the sound pages of such a block, as when it is given up itself.

## What failed first

Nothing.

## How it was attacked

A second reader read the fix, and found nothing. A replica that is down counts as having no good copy, so a leader's own rescue may pass over a block that could still be had. But the lost block then stays listed, and its reads stay marked. They ran no case of their own.
