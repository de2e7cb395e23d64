# N11: a late alert never paged if `group_interval` was over five minutes

Area: Rules and the pager

## How it showed

With `group_interval: 15m`, a breach of 20 minutes ended during a hold. Nobody heard of it. On time it pages.

## The cause

A late alert is left firing for 5 min 10 s at most, and that fell between two flushes.

## The fix

The resolution carries the true start and end, so the pager knows how long the alert fired. A flush that comes within that length of its arrival sends it, and the next resolves it. Leaving it firing for longer would have needed the ruler to read the routes. An outside Alertmanager cannot be told, and the documents say so.

## The tests

`TestALateAlertPagesWhateverTheGroupInterval`, in `internal/ruler/notify`, is the case that showed the bug. It failed on the code from before the fix. `TestOnTimeTheSameAlertsPageAsTheyShould` is its control.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

A second reader ran the case that showed the bug again, and it passed. An outside Alertmanager still misses such an alert, which is [W23](w23-a-long-group-interval-outside.md).
