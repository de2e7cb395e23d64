# C29: a test swapped a bucket under a call that was still running

Area: Checking the fixes

This was a bug of tests, and not of the server.

## How it showed

`TestAMajoritySealsWhileAReplicaLacksItsBlocksAndDropsItsCopiesAfterwards` met a data race in two of 192 runs.

## The cause

A leader stops waiting for the other replicas once a majority has seen its block. The last one may then still be looking in its bucket, while the test assigns another bucket to that field. Five more places did the same.

## The fix

`buckettest.Faulty` has a method `Replace`, which is safe during a call, and all six use it.

## The tests

The test itself, which then passed 1,600 runs under the race detector.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

Only by the runs in [Running the tests again and again](../steady-tests.md).
