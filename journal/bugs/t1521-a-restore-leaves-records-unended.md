# T1521: a restore does not end the backup's last recorded series

Area: Storage, backups and imports

## What went wrong

After a restore of a backup that is under five minutes old, a recorded series whose input has since ended lingers, so a sum doubles and can page. `rules replay --record` over the gap ends it.

## How it showed

An outside test of the operator's tools found it on real processes, at b21bbbbe. A sender wrote to both clusters during a move, and a pod was replaced after the backup's last recorded window. `sum(mem)` was 100 and `sum(pod:mem)` 200, and an alert paged. It does not show if the backup has the record's stale marker. 1a1dfa2e does the same.

## The cause

Inferred, not traced: restored groups begin with no earlier series, so nothing ends those of the backup's last window.

## What fixed it

A restored group's first window [reads which series are open](../rules-owe-the-lost-time.md#taking-a-rule-up-again), and ends those that it lacks. `TestARestoredGroupEndsTheSeriesThatItsBackupLeftOpen` plays it.
