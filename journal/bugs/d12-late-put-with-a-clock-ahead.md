# D12: a former leader's late PUT set the bucket's copy back if its clock was ahead

Area: Storage, backups and imports

## How it showed

This was left by the fix of [D3](d3-late-put.md), and found by reading. The late object had the highest number, so a restore from the bucket took the older catalog or dashboards.

## The cause

The numbers came from the clock.

## The fix

A number is now the position in the log: the catalog's version, or the partition's committed index. If the bucket has a higher one, as after a recovery, the position is added to that. Taking the next number instead would give a late PUT the name of a newer save.

## The tests

`TestAFormerLeadersLatePutSetsNothingBackWhateverItsClock` in `backup` failed with the clock's numbers, both in one life of the log and after it had gone back. D3's case on real processes still passes.

## What it cost

Nothing. Readers are as they were.

## What failed first

Nothing.

## How it was attacked

By reading, once a log has gone back the order rests on the listing, and a PUT that is delayed across a whole recovery can still come out on top.

A second reader reproduced the second with a test of the record alone, and it is now [D20](d20-put-from-before-a-recovery.md).
