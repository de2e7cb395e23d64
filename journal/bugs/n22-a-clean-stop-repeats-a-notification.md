# N22: a clean stop repeated a slow notification

Area: Rules and the pager

## How it showed

A webhook that takes 4 s got its page twice when the pager's leader was stopped, as in a rolling restart.

## The cause

The node handed over its leaderships at once, and the next leader waits only a second for the old one's record.

## The fix

A stopping node first lets no more notifications begin, and waits up to ten seconds for those under way. It does not wait for retries, or one tenant's dead receiver would slow every stop. We did not record attempts in the log for the next leader to wait on: after a crash that would delay a page by 15 seconds.

## The tests

`TestACleanStopRepeatsNoNotification`, on three real nodes, failed on the code from before the fix. The case that first showed the bug was run again, and the page came once.

## What it cost

A stop can take ten seconds longer, and the node's other notifications wait that long. A leadership that moves for another reason can still repeat a slow notification, as the known limits say.

## What failed first

Nothing.

## How it was attacked

A second reader ran the first case again, and it passed. The test that moved in waits for a later alert where that one slept, and fails on the program from before the fix. The page still came twice when the node returned and got its leadership back. That is [W26](w26-a-leadership-that-is-handed-back.md), which is fixed.
