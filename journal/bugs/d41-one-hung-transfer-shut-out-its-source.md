# D41: while transfers from one node hung, a single one from another kept all the rest of that node's waiting

Area: Storage, backups and imports

## How it showed

We found it by attacking the fix of [D39](d39-hung-transfers-took-every-place.md), on a simulated clock. Eight transfers hung on one node, as in that case. A second node never finished writing the snapshot of one group. Another of its groups, which it could have sent at once, had not arrived when the test gave up after a minute.

## The cause

A source with even one hung transfer was asked for no more while the node had eight transfers of any kind. So those that hung on other sources still counted against it.

## The fix

The transfers are counted for each source. A new one begins if fewer than eight are under way that do not hang, and its source has fewer than eight, hung or not.

## The tests

`TestTransfersThatHangKeepNoneFromASourceThatHangsForOneGroup` in `internal/multiraft` is the case. It fails without the fix, and passes. It was not run on real processes.

## What it cost

Where several sources hang, each may be asked for eight snapshots. That was the most before too, but was reached less often.

## What failed first

Nothing.

## How it was attacked

A second reader undid the fix, and its test failed. With the fix, it and the test of D39 passed three times. Reading the code found no fault. No new case was run.
