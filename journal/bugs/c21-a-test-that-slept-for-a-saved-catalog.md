# C21: a test slept two seconds for a saved catalog

Area: Checking the fixes

This was a bug of a test, and not of the server.

## How it showed

`TestRecoverKeepsTheSurvivorThatHasMost` failed once, before its recovery began: the healthy node's saved catalog lacked the rule group.

## The cause

After each save a node pauses for 200 times as long as the save took. So a save of over 10 ms can put the next beyond the test's two seconds. The change was in the log all the same.

## The fix

The test waits until the saved catalog has the group. It is among [the changed fault tests](../changed-fault-tests.md#slow-tests-that-failed-by-chance).

## The tests

The test itself. What it demands of the recovery is unchanged.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

By running the slow tests of `test/cluster` again and again, about fifty at a time on seven cores, with a disk that other tests kept busy.
