# D29: a stale leader or a failed salvage left blocks that no deletion reached

Area: Storage, backups and imports

## How it showed

The fix of [D24](d24-blocks-of-a-first-list-that-failed.md) left three ways for a block to stay in the bucket for good, with points that were later deleted. With its check of the bucket made strict, the simulation that loses blocks failed in 3 seeds of 30.

## The cause

An object is deleted only if the list knows its ID.

- A leader that was merely stale saw a later list in the bucket, as after a recovery. It [salvaged](s6-a-recovery-from-before-a-merge.md) its points under a new ID, which the log then refused.
- A salvage after another leader had gone back left its uploads behind if its proposal failed.
- A list forgot an earlier ID as soon as nothing was left of it, though a paused leader could still upload under it.

## The fix

Before a salvage the leader proposes the logged list again. That changes nothing, but shows that it leads and has the latest list. If the logged ID is to become a predecessor, the new blocks are named for that ID, and so are collected whether or not the proposal is accepted. And a list remembers its last 32 predecessors.

## The tests

There is one for each way, in `shard`, and all three failed without the fix: `TestAStaleLeaderUploadsNoCopyOfAMergedBlock`, `TestAMergedBlockFromBeforeTwoLeadersWentBackLeavesTheBucketOnceItsPointsAreDeleted` and `TestABlockThatIsUploadedLateUnderAnEarlierIDIsGarbage`. The simulation that loses blocks keeps the strict check, and passed 150 seeds.

## What it cost

One more entry for each salvage, and about 20 bytes in the list for each ID that is remembered. No format changed.

After a true recovery, a salvage whose proposal fails still leaves its uploads. They are copies from the blocks of the lost replicas, which stay in the bucket on purpose, whatever is deleted later. An upload also stays if it is delayed while leaders go back more than 32 times.

## What failed first

Nothing.

## How it was attacked

A second reader read the fix, and found nothing. The real log ignores a list that is proposed again, and returns no error for it, so the extra entry cannot stop a salvage. They ran no case of their own.
