# Z17: a change of lateness got 503 although nobody could have missed it

Area: Old copies of the catalog, and late calls

## How it showed

With one partition stalled on three healthy nodes, a `PUT` of `lateness_seconds` took eight seconds and got 503. So did one that created a tenant on that partition.

## The cause

The fix of [Z6](z6-old-lateness.md) always waited for a leader of each of the tenant's partitions.

## The fix

A partition needs no leader if all its replicas have confirmed. And a change that creates its tenant waits for none, since no node can know that tenant by other settings.

## The tests

`TestSettingsAreChangedWithoutALeaderIfNobodyCanMissThem` failed on both counts without the fix, and passes now.

## What it cost

Nothing.

## What failed first

Nothing: the first version passed.

## How it was attacked

Another request may create the tenant first, with the default lateness. So the wait is skipped only if the catalog's version has risen by exactly one.

A second reader split a real leader from the catalog. Clearing a lateness with `null`, and changing that of `_default`, both still got 503. A tenant that was deleted and made again with a replica label got 200 at once, and the split node refused its write rather than store it by the old settings.
