# C27: a test's stuck Prometheus freed itself after a minute

Area: Checking the fixes

This was a bug of a test, and not of the server.

## How it showed

On crowded cores, `TestATenantFreesAPrometheusThatIsStuckOnTheSeriesLimit` found a point that the stuck Prometheus should not have been able to send.

## The cause

The flood of series had made Prometheus decide on more shards, just before its request was refused. Its log shows that. To reshard, it gives the old shards a minute to finish, and then drops what they hold.
The browser took longer than that minute, so the stuck request was gone, and later points came through.

## The fix

The test gives Prometheus a flush deadline of an hour, so that only the tenant's command can free it.

## The tests

The test itself.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

Only by the runs in [Running the tests again and again](../steady-tests.md).
