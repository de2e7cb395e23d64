# W26: a slow notification came twice when a leadership was handed back

Area: Rules and the pager

## How it showed

[N22's fix](n22-a-clean-stop-repeats-a-notification.md) covered the first half of a rolling restart. When the node returned and got its partitions back, a webhook that takes 9 s got its page twice. Promise P3 allows a repeat only if nobody can know whether the first arrived.

## The cause

A new leader waited one second for the old one's record, although the old one was well and knew what it had under way.

## The fix

Within that second, the new leader asks the other replicas for which tenants they have a first attempt under way. It starts those tenants' pagers once that is over, or after 20 seconds. A node is waited for, however slowly it answers, if it handed the leadership over or has answered before. Any other gets half a second, so a crash delays no page. Holding up the transfer instead would have let one tenant's receiver keep a partition on a node that is sick.

## The tests

`TestALeadershipThatIsHandedBackRepeatsNoNotification`, on three real nodes, is the case that showed the bug, and failed on the code from before the fix.
`TestABusyOldLeaderIsWaitedForOnlyIfItHasShownThatItIsAlive`, in `internal/pager`, fails if every node gets only half a second.

## What it cost

A new method between nodes, at cluster version 3, and two small calls for each change of leader in a partition with pagers. The tenant's other notifications wait for the slow one then. A retry is not waited for, as in N22, and can still come twice.
If the old leader freezes or is cut off just as it has handed over, the pagers of those partitions start up to 20 seconds later.

## What failed first

At first every node had half a second for each answer, so a busy old leader counted as down.

## How it was attacked

A second reader read the first version, and found that half second. The log now says who handed a leadership over, and that takes its place. An old leader that is voted out, and is also slow over its first answer, still counts as down.
Another saw the second test fail with half a second for every node. On three real nodes they froze the pager's leader 20, 100 and 400 ms into a clean stop, and posted an alert of 8 seconds.
Each time it paged once and was resolved once. In one run that took 21 seconds, which is the cost above: the alert was over by then, and still paged.
