# T945: `rules replay --record` stored partial values of a range over a metric that it was filling in

Area: Storage, backups and imports

## How it showed

An outside test of the operator's tools found it, in 2 of 2 runs, and also in 1a1dfa2e. A file has `a = x` and `b = sum_over_time(a[3h])`. It is filled in with `--from 1h`, and then with `--from 8h`. `b` of half an hour ago was 30, and not 180.

## The cause

Every rule began at `--from`, so `b` read an `a` that did not cover its range. The second run adds points only where there are none.

## The fix

A rule begins as much earlier as the ranges and offsets of its readers reach. Where that has expired, the readers' windows are left out, as in [T643](t643-replay-record-stores-wrong-values.md). Beginning each reader later would leave an SLO over 30 days with no point after `--from 30d`.

## What it cost

The command writes points before `--from`, and takes that much longer.

## The test

`TestAReplayFillsInAllThatItsRangesRead` in `test/cluster`.
