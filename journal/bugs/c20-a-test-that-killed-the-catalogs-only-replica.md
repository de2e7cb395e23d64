# C20: a test killed the catalog's only replica

Area: Checking the fixes

This was a bug of a test, and not of the server.

## How it showed

`TestAnAnswerThatARecoveryLeftShortSaysSo` failed in two crowded runs of two. For three minutes the catalog had no majority.

## The cause

After a recovery from one node, the test adds two and kills the first. It waited only until its one partition had three replicas. The catalog is not among the partitions, and may be a moment later.
[The guide](../../docs/operating.md) has the operator wait until all nodes are `up`, which does cover the catalog. We looked at 24 such clusters at the end of the old wait. In three the catalog was still moving, and in one of those the new nodes were listed as `syncing`.

## The fix

The test also waits until all are `up`. So does `TestAClusterIsRecoveredFromAMinority`, which takes the same steps. It is among [the changed fault tests](../changed-fault-tests.md#slow-tests-that-failed-by-chance).

## The tests

With that wait, all 24 clusters took a change of settings after the first node was killed.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

By running the slow tests of `test/cluster` again and again, about fifty at a time on seven cores, with a disk that other tests kept busy.
