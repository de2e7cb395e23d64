# W4: a series that `max_series` refused was not awaited in a join

Area: Late data

## How it showed

`load > on (service) group_left limit` was firing. The old `limit` got its stale marker, and the new one was refused. One horizon later the alert resolved.

## The cause

A refused series was taken to matter only to aggregates and absences.

## The fix

It also holds a join in which it could be the partner, unless the join is on the host or instance, whose own series then show the wait.
Holding every alert whose labels fit was the simpler way, but new hosts that are refused fit every alert on their metric, and healthy hosts would have gone unpaged.

A series that is pushed only now and then counts as new at each push. One without points in the last five minutes now waits for strangers, unless it is known to be another sender's.

## The tests

`TestARefusedSeriesIsAwaitedInAJoin` on a real process. It fails on 18c2b0d, and passes now.

## What it cost

Such a join waits for as long as the series is refused.

## What failed first

Nothing.

## How it was attacked

We tried a partner that is replaced by a series which is not refused itself, but queued behind one that is: see [H8](h8-new-series-behind-a-waiting-sender.md).

A second reader ran the test that first showed it again, as it was written, and it passes. Beyond that the fix was only read, and nothing was found.
