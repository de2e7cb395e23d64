# C23: a test emptied a folder that nodes were writing to

Area: Checking the fixes

This was a bug of a test, and not of the server.

## How it showed

`TestFoundersThatReturnEmptyRejoinTheirCluster` failed once, with "directory not empty".

## The cause

The nodes of a test share one folder for what they keep outside their data. The test deleted it file by file, while four nodes went on saving their progress there. Other tests, also of `make test`, did the same.

## The fix

The folder is moved away in one step. It is among [the changed fault tests](../changed-fault-tests.md#slow-tests-that-failed-by-chance).

## The tests

The tests that lose a machine. They lose the same files at the same moment.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

By running the slow tests of `test/cluster` again and again, about fifty at a time on seven cores, with a disk that other tests kept busy.
