# X29: a rule that crashed another node in its scan was never set aside

Area: Tenants, strangers and overload

## How it showed

[X19](x19-a-crash-repeats-itself.md) left this. A process that died beyond recovery while it read for another node's rule took the same request again after its restart.

## The cause

That work had no name on the node that did it, so its last words blamed nothing.

## The fix

A node runs such a request through `crashguard`, named by the tenant and what it selects. After a crash it refuses that selection for the usual pause. The rule's node then asks another replica, and if all refuse, its group waits and passes over no window.

## The tests

`TestAnotherNodesRuleThatCrashedThisOneIsRefusedAfterItsRestart` in `query/scan` lets a real process die, and fails without the fix. No cluster was run with such a crash.

## What it cost

Each such request is hashed and labelled, which was not timed. Every replica can still crash once before each pause, for the group's shared query and for the rule's own. Until [X31](x31-a-scan-that-is-set-aside-stops-its-group.md), the tenant's rules with the very same selectors were refused too, and a success of one of them started the pauses afresh. A dashboard's query is not guarded, since Tidemark does not repeat it.

## What failed first

Nothing.

## How it was attacked

A second reader saw its test fail without the fix, and followed a scan's failure back to the rule. A panic that the scan recovers from stopped the whole group, which is [X30](x30-a-panic-in-a-scan-stopped-its-group.md), and is fixed.
The wait for replicas that all refuse had no end, so the rule was still not set aside then. That is [X31](x31-a-scan-that-is-set-aside-stops-its-group.md). They too ran no cluster whose processes die in a scan.
