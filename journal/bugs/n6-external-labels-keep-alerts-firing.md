# N6: after a change of `external_labels`, firing alerts stayed firing for a week

Area: Rules and the pager

## How it showed

This is also P8. An administrator changed the setting while an alert fired. The rule resolved it, and the pager went on paging for it. Deleting a tenant with external labels resolved none of its alerts.

## The cause

The labels were added to each message as it was sent, so the resolution named another alert.

## The fix

Before a page is first sent, the log stamps it with the tenant's external labels, and it keeps them. The stamp rides on the entry that confirms the leadership anyway. Recording it with the delivery would have been too late for a request whose outcome is unknown. Tidemark's own alerts keep theirs in memory.

## The tests

`TestAnAlertIsResolvedWithTheExternalLabelsThatItFiredWith`, in `internal/ruler/notify`, and `TestAnAlertResolvesAfterExternalLabelsHaveChanged`, on a real node, which is the case that showed the bug. Both failed on the code from before the fix.

## What it cost

A new operation and two fields, at cluster version 3. An alert that is firing does not get new external labels until it fires again.

## What failed first

Nothing.

## How it was attacked

The first test changes leader by way of a snapshot, and also deletes the tenant.

A second reader ran the first case again on a real node, and it passed. The test that moved in waits for the resolution where that one slept, and also requires the receiver to hear it, so it is as strict. It fails on the program from before the fix.
