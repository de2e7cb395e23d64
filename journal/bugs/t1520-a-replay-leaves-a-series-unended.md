# T1520: a replay does not end a series in its first window

Area: Storage, backups and imports

## What went wrong

Deleting a recorded metric and running `rules replay --record` from the same time revives a series that ended in the first window, so a sum doubles for five minutes and can page.

## How it showed

An outside test of the operator's tools found it on real processes, at b21bbbbe. It followed the steps of docs/backup.md for mending records, and met it unprompted in two plays of four. `sum(pod:mem)` was 200 for 100 in complete answers, and both commands exited with 0. It does not show if no series ends in the first window. 1a1dfa2e does the same.

## The cause

`findMissing` in `ruler/replay` begins with no earlier series, so its first window cannot end one. The mending of a restore begins one window earlier.

## What fixed it

A replay [first reads which series are open](../rules-owe-the-lost-time.md#taking-a-rule-up-again), and ends those that its first window lacks. `TestAReplayEndsASeriesInItsFirstWindow` plays it, also with a rule that was changed.
