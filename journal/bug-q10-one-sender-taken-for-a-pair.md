# Q10: one sender was taken for a pair if its own series had the replica label

**Part of this bug is [open](#what-is-still-open).**

## How it showed

With `ha_replica_label` set to `replica`, one request had `db_lag` for three replicas of a database, with the values 1, 2 and 900. It got 204. The complete `sum` was one of those values, and no query could reach the other two.

## The cause

Each series was judged by itself, and the label makes it a half.

## The fix

Halves that have a time in common have the same measurement. So a request with different values at one time, for series that differ only in the label, is not from a pair. It gets 400, which names the series and the setting. Its points are stored all the same, and [a selector that names the label](bug-q5-pair-hides-points.md) reads each of them.

Storing such series under their own label would be right until a sender split them over two requests, and then each would be stored in two ways. Refusing labels that do not begin with `__` would turn away `prometheus_replica`, which is the most common of all.

## The tests

`TestOneSenderIsNotTakenForAPairInSilence` in `test/cluster` is the first case. With the old program it got 204. `TestSeriesThatWouldHideEachOtherAreNotTakenForHalvesInSilence` in `internal/intake/decode` has the cases that must pass.

## What it cost

With such a label, a write searches each series' labels once more, and one with several values of it takes a hash table of its points.

Until the setting is changed, a query that does not name the label still counts these series as one. And series that always come in separate requests cannot be told from a pair, so their sender is not told.

## What failed first

Nothing.

## What is still open

If the series come in separate requests, they count as one and nobody is told. `TestOneSenderIsNotTakenForAPairWhateverItsRequests` in `test/cluster` shows that. Different values at one time could be noticed in the shard, which has all the halves. That has not been tried.

## How it was attacked

We tried both halves in one request, as a gateway would send them, with the same measurement and with different times, and a repeated point of one half. All are taken.

A second reader ran the first case again, and it passed. With a request for each series, all got 204 and `sum` was 1 in place of 903, which is still open. By reading, a restore kept only one of these series, which was [Q15](bug-q15-restore-drops-a-half.md).
