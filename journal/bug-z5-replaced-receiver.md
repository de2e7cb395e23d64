# Z5: a page went to a receiver that had been replaced, and the new one never got it

## How it showed

During a split, a tenant changed its webhook's URL on one side. An alert that was posted afterwards on the other went to the old URL, and the new one heard nothing once the split had healed.

## The cause

The notification log said only that the integration had been told, so the next message was due after `repeat_interval`.

## The fix

A record now says under which configuration it was notified. If a later one was already made at that time, the group counts as not told, and is notified at its next `group_interval`. The old receiver is still paged meanwhile, which is better than nobody.

## The tests

`TestAReceiverThatWasSetBeforeAnAlertHearsOfIt`. It is the case that first showed the bug. It failed with the binary of 18c2b0d, and passes now.

## What it cost

A field in each record, from cluster version 3. A notification that leaves in the moment between a change of configuration and its arrival at the pager is sent twice, even if its receiver is the same.

## What failed first

Nothing: the first version passed.

## How it was attacked

Only by reading. It compares the clocks of two nodes. If the configuration is changed twice during one split, with the page in between, only the second change is seen, and the page is not repeated.

No second reader has attacked it yet.
