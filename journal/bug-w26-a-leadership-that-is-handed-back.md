# W26: a slow notification came twice when a leadership was handed back

## How it showed

[N22's fix](bug-n22-a-clean-stop-repeats-a-notification.md) covered the first half of a rolling restart. When the node returned and got its partitions back, a webhook that takes 9 s got its page twice. Promise P3 allows a repeat only if nobody can know whether the first arrived.

## The cause

A new leader waited one second for the old one's record, although the old one was well and knew what it had under way.

## The fix

Within that second, the new leader asks the other replicas for which tenants they have a first attempt under way. It starts those tenants' pagers once that is over, or after 20 seconds. A node that does not answer is not waited for, so a crash delays no page. Holding up the transfer instead would have let one tenant's receiver keep a partition on a node that is sick.

## The tests

`TestALeadershipThatIsHandedBackRepeatsNoNotification`, on three real nodes, is the case that showed the bug, and failed on the code from before the fix.

## What it cost

A new method between nodes, at cluster version 3, and two small calls for each change of leader in a partition with pagers. The tenant's other notifications wait for the slow one then. A retry is not waited for, as in N22, and can still come twice.

## What failed first

Nothing.

## How it was attacked

A second reader only read it. A node that takes over half a second to answer any one question counts as not answering, so a busy old leader's notification can still come twice.
