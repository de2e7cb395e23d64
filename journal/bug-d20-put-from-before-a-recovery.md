# D20: a PUT that is delayed across a recovery hides what was saved after it

**This bug is open.** It is what the fix of [D12](bug-d12-late-put-with-a-clock-ahead.md) leaves.

## How it shows

The store holds back a save of the catalog while every node is stopped, the cluster is recovered and the catalog is saved again. It then carries that request out. Until the next save, a restore from the bucket takes the catalog from before the recovery. A partition's documents are saved in the same way.

## The cause

The recovered log has gone back, so the late request can have the higher number. The new leader cannot see it in the listing.

## The test

`TestAPutFromBeforeARecoverySetsNothingBack` in `backup`.

## What was tried

Nothing was written. A larger step whenever a log is seen to have gone back would miss one that has already passed the highest number in the listing. The number needs to begin with a count of the recoveries.
