# T1104: before `--from`, a replay recorded from `ALERTS` that were not stored

Area: Storage, backups and imports

An outside test of the fixes to the rules found it, on real processes. The fix of [T945](t945-a-replay-recorded-ranges-that-it-had-not-filled.md) caused it, and no release had it.

## How it showed

A new file had an alert, `down = count(ALERTS) or vector(0)` and `minutes = sum_over_time(down[6h])`. The alert would have fired four hours ago. `--record --from 1h` stored `down` as 0 in that outage, and `minutes` as 0 for 60. 1a1dfa2e stored no wrong `down`, but the same `minutes`, which is T945.

## The cause

The rules began before `--from`, but the stored `ALERTS` were compared only from then on.

## The fix

Nothing is written before `--from`, and `ALERTS` are compared as far back as any reader reaches. `minutes` is left out, and the command says so.

## The test

`TestAReplayRecordsNothingFromAlertsThatAreNotStoredBeforeItsRange` in `test/cluster`.
