# T945: `rules replay --record` stored partial values of a range over a metric that it was filling in

Area: Storage, backups and imports

## How it showed

An outside test of the operator's tools found it, in 2 of 2 runs, and also in 1a1dfa2e. A file has `a = x` and `b = sum_over_time(a[3h])`. It is filled in with `--from 1h`, and then with `--from 8h`. `b` of half an hour ago was 30, and not 180.

## The cause

Every rule began at `--from`, so `b` read an `a` that did not cover its range. The second run adds points only where there are none.

## The fix

Before `--from`, the replay evaluates each rule as far back as its readers reach, and writes nothing. If the rule gives a result there that is not stored, the readers' windows that reach it are left out, as in [T643](t643-replay-record-stores-wrong-values.md). The command names them, and exits with 3. A later run with an earlier `--from` fills them in.

d957b5ca wrote those earlier points instead, which caused [T1101](t1101-a-replay-doubled-the-past-before-from.md) and [T1104](t1104-a-replay-recorded-unstored-alerts-before-from.md).

## What it cost

The first replay of a new rule and of a range over it exits with 3, unless `--from` is before their data begin. 1a1dfa2e exited with 0, and stored partial values. The command also reads that much further back.

## The tests

`TestAReplayLeavesOutTheRangesThatReachBeforeWhatIsRecorded` and `TestAReplayedReaderWaitsForItsInputsFirstWindowWithoutComplaint` in `test/cluster`.
