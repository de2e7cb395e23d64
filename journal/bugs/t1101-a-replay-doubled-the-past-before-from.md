# T1101: `rules replay --record --from 1h` doubled recorded sums of four hours ago

Area: Storage, backups and imports

An outside test of the fixes to the rules found it, on real processes. The fix of [T945](t945-a-replay-recorded-ranges-that-it-had-not-filled.md) caused it, and no release had it.

## How it showed

`a` had been recorded for ten hours, and for the last two with `team="shop"`. The file also had `b = sum(sum_over_time(a[6h]))`. After a replay of one hour, `sum(a)` of four hours ago was 2 for 1, and `b` was 630 for 360.

## The cause

The replay began `a` six hours early for `b`'s sake, and found no series with today's labels there.

The rule that was broken: a command writes only in the range that it was given.

## The fix

It writes nothing before `--from`. There it only asks whether the metric has points, under any labels if no other rule records it. So `b` is filled in, with 360.

## The test

`TestAReplayDoesNotDoubleAPastThatWasRecordedUnderOtherLabels` in `test/cluster`.
