# D55: a log that had gone back overwrote the only sign of the later list

## How it showed

We found it by attacking the fix of [D46](bug-d46-a-lagging-listing-hides-a-later-list.md). Its test has a leader seal at once. A real leader first saves its list, and with that step added, the later block was garbage again, though it had the only copy of its points. So that fix would seldom have helped a real node.

## The cause

Saving a list also wrote its name into `latest`. While the listing lags, only `latest` shows that another log has gone further, and the leader replaced it before it had read it.

## The fix

A leader reads `latest` before it writes it. If that names a later list with the same ID, which can be read, it stays. It moves on once the leader has taken a new ID. This also keeps a stale leader from setting it back, unless the two write at the same moment.

## The test

`TestALogThatHasGoneBackDoesNotHideTheLaterListBySavingItsOwn` in `internal/shard` found the later block among the garbage without the fix.

## What it cost

Two small reads with each saved list. If reads hang, `latest` is written up to 40 s after the list.

## What failed first

Nothing.

## How it was attacked

No second reader attacked this first fix. `TestJunkInThePointerStopsNothingAndIsReplaced` shows that `latest` does not stick at a list that is not there.

## A read that fails

`TestALogThatHasGoneBackKeepsTheLaterBlockThoughThePointerFailsAsItSavesItsList` in `internal/shard` fails the read of `latest` during one save, and found the later block among the garbage. Now that save writes the list, leaves `latest` alone, and fails, so that it is tried again. [D46](bug-d46-a-lagging-listing-hides-a-later-list.md#a-read-that-fails) says which errors count. The cost is that `latest` names an older list until then.

A second reader saw that test fail with every error taken for absence again. They found that nothing now replaces a `latest` whose read fails for good, which is [P63](bug-p63-an-unreadable-pointer-stops-sealing.md).

## What is left

If the read is refused or damaged, `latest` is still overwritten. To fail the save would stop all saves on a bucket that answers 403 for a missing object. `TestALogThatHasGoneBackKeepsTheLaterBlockThoughThePointerIsRefusedAsItSavesItsList` shows it, and is marked as expected to fail.
