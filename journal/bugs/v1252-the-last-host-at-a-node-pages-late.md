# V1252: the page of the last host at a node came late

Area: Late data

A host died while its only node was away, and that node's other hosts went elsewhere. With some seeds its page came a retry horizon later than with others.

## How it showed

CI plays seeds 1 and 2 of `TestAHostThatDiesWhileItsOnlyNodeIsAwayPagesOnceThatIsBack`. Seeds 4, 11 and 12 failed.

## The cause

The census asks about a node's last host once the node's return has been recorded as a failure, so that the wait counts from there. It compared the time of that tick with the time of the node's first heartbeat.
If the node's clock was ahead of the leader's, the failure seemed to be from before its return. The census then waited for that failure's horizon to end, and its verdict began another.

## The fix

The comparison allows for the five seconds by which clocks may differ. Only a leader makes it, so no format changes.

## The test

`TestTheLastHostOfANodeWhoseClockIsAheadPagesInTime`. The early watermark that this page also listed had another cause: [W150](w150-the-first-host-to-miss-its-turn.md).
