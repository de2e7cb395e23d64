# Listed containers, and dark ways to a node

Two fixes were undone before any release. Their tests were not wrong, so these are bugs reopened.

| Test | Change | Why |
|---|---|---|
| `TestASenderThatListsItsContainersIsASiteOnlyIfItHasSeveralMachines` | Split in two, with the same seeds and checks. Those of one machine are a marked test of T1141 | [T1441](../bugs/t1441-a-sites-machines-pass-for-containers.md) |
| `TestACollectorIsAwaitedIfOnlyTheLoadBalancersWayToItsNodeIsDark` | Marked again, for T720 | [T1444](../bugs/t1444-a-balancers-restart-holds-a-true-page.md) |
| `TestADarkWayToANodeIsNamedAndHoldsNoOtherPage` | Removed with the wait that it tested. It is in 4b51f7be | T1444 |

## The second reader's verdict

A second reader agrees that the old tests were not wrong, and finds the new ones less strict. The split keeps all 200 seeds and their check, and the collector's test keeps its history, but the seeds of one machine and the collector's test are now expected to fail, so both false pages are allowed again. The removed test has no marked successor, so a later fix of T720 could pass without naming the dark way, or while it holds another tenant's page.
