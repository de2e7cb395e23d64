# C22: a test restored from the bucket before sealing had caught up

Area: Checking the fixes

This was a bug of a test, and not of the server.

## How it showed

`TestARestoreGivesWhatTheSourceAnswered` failed once. Its restore from the bucket lacked points of the history's last half minute.

## The cause

Only sealed points are in the bucket, and the test gave sealing a fixed 25 s. It ends a period every 2 s, with points of up to ten windows in each, and a partition seals at most one period a second.
In six crowded runs the nodes were 15 to 33 periods behind when those 25 s began, and took 72 to 117 s to catch up.

## The fix

The 25 s begin once no node is more than three periods behind, or after three minutes. It is among [the changed fault tests](../changed-fault-tests.md#slow-tests-that-failed-by-chance).

## The tests

Those six runs passed with such a wait. The comparison is as exact as it was.

## What it cost

The test takes longer on a slow machine.

## What failed first

The first wait failed the test if the backlog stayed. A steady backlog of four periods does no harm, so that would have been another failure by chance.

## How it was attacked

By running the slow tests of `test/cluster` again and again, about fifty at a time on seven cores, with a disk that other tests kept busy.
