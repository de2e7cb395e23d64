# K15: a wrong date deleted the history of a folder that had no record of the time

Area: Clocks

## How it showed

A folder without the file `time`, as release 0.1.0 leaves it, was started 31 days ahead. With the right date again, its points were gone.

## The cause

Without that file, the node took its clock at the start for proven.

## The fix

It takes its partitions' clocks instead, before it writes a tick, and saves them within a second. A node whose partitions have no clock takes the time that it has first compared with the other nodes'.

## The tests

`TestAWrongDateExpiresNothingInAFolderWithoutARecordOfTheTime`, on a real process, is the case that showed it, and failed without the fix.

## What it cost

An upgrade during which the whole cluster is down for over 15 minutes counts as any other long stop.

## What failed first

Nothing.

## How it was attacked

With a second wrong start, which finds the wrong date in the logs.

A second reader ran its test again, which passed. By reading, a log that is still being replayed gives a time that is too early, which only delays expiry.
