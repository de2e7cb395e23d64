# Z5: a page went to a receiver that had been replaced, and the new one never got it

Area: Old copies of the catalog, and late calls

## How it showed

During a split, a tenant changed its webhook's URL on one side. An alert that was posted afterwards on the other went to the old URL, and the new one heard nothing once the split had healed.

## The cause

The notification log said only that the integration had been told, so the next message was due after `repeat_interval`.

## The fix

Before it notifies, a pager now confirms its configuration with the catalog. If it cannot, it sends all the same, and marks the record. Under any later configuration such a group counts as not told, and is notified at its next `group_interval`. The old receiver is still paged meanwhile, which is better than nobody.

## The tests

`TestAReceiverThatWasSetBeforeAnAlertHearsOfIt`. It is the case that first showed the bug. It failed with the binary of 18c2b0d, and passes now.

## What it cost

A field in each record, from cluster version 3, and a call to the catalog for each batch of notifications. While the catalog is down that can delay a page by half a second, and a group that was notified then and still fires is notified once more after the next change of configuration, even if its receiver is the same.

## What failed first

The first version compared the time of the notification with that of the new configuration. It passed the test, but rested on two nodes' clocks, and missed a page that lay between two changes. Then we noticed that the test passed for the wrong reason: its helper also set the lateness, which since [Z6](z6-old-lateness.md) waits for the split to heal.

## How it was attacked

We changed the configuration twice, with the page in between. That is now `TestAReceiverHearsOfAnAlertThoughItsConfigurationChangesAgain`.

A second reader ran the original case against the fixed program, and it passed. The rest of the fix was only read.
