# D55: a log that had gone back overwrote the only sign of the later list

Area: Storage, backups and imports

## How it showed

We found it by attacking the fix of [D46](d46-a-lagging-listing-hides-a-later-list.md). Its test has a leader seal at once. A real leader first saves its list, and with that step added, the later block was garbage again, though it had the only copy of its points. So that fix would seldom have helped a real node.

## The cause

Saving a list also wrote its name into `latest`. While the listing lags, only `latest` shows that another log has gone further, and the leader replaced it before it had read it.

## The fix

A leader reads `latest` before it writes it. If that names a later list with the same ID, it stays. It moves on once the leader has taken a new ID. This also keeps a stale leader from setting it back, unless the two write at the same moment, or the stale one chose the ID and `latest` is refused, damaged or keeps failing. That was [D61](d61-a-stale-leader-sets-the-pointer-back.md).

If `latest` cannot be read, for whatever reason, the save writes the list, leaves `latest` alone, and fails, so that it is tried again. Only a leader that has chosen the list's ID itself writes over it, as [D46](d46-a-lagging-listing-hides-a-later-list.md#the-fix) explains. Unless the read was refused or the object is damaged, it first waits for 20 failures.

## The tests

These are in `internal/shard`. Each found the later block among the garbage without its part of the fix.

- `TestALogThatHasGoneBackDoesNotHideTheLaterListBySavingItsOwn`.
- `TestALogThatHasGoneBackKeepsTheLaterBlockThoughThePointerFailsAsItSavesItsList` fails the read during one save.
- `TestALogThatHasGoneBackKeepsTheLaterBlockThoughThePointerIsRefusedAsItSavesItsList` answers it with 403. It was the marked test, and passes unchanged.

`TestJunkInThePointerStopsNothingAndIsReplaced` shows that `latest` does not stick at a list that is not there.

## What it cost

Two small reads with each saved list. If reads hang, `latest` is written up to 40 s after the list. While its read fails, it names an older list.

## What failed first

The first fix overwrote `latest` after any failed read. The second did so only after a refusal or a wrong checksum, and never replaced one whose read failed for good in another way.

## How it was attacked

No second reader attacked the first fix. One saw the test of the second fail with every error taken for absence again, and found [P63](p63-an-unreadable-pointer-stops-sealing.md).

[The early check at version 8](../promise-check-at-version-8.md#fixes-that-had-not-run-on-real-nodes) played [D46's case](d46-a-lagging-listing-hides-a-later-list.md#how-it-was-attacked) on real nodes. `latest` still named the later list when the recovered leader first sealed, also after 30 s of 403. With the second fix, those 403s let the leader overwrite it, and the later block was deleted.
