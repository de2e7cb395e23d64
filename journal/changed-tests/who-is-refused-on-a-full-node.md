# The test of a rule's series on a full node

From 90% of its memory, a node created no series for anyone. Since [T294](../bugs/t294-a-bursts-next-points-shut-out-neighbours.md) it refuses by what a tenant holds.

| Test | Change | Why |
|---|---|---|
| `TestARulesNewSeriesIsLeftOutWhenMemoryIsShort` in `internal/intake` | Tells the budget that the tenant holds most of the memory. Its assertions are the same | It is about what becomes of a rule's series that is refused. Its tenant had one series, and refusing such a tenant was the bug. |
| The calls of `MayCreate` and `Reserve` in `budget_test.go` | Pass 0 as the fullest follower | The functions have that new argument. |

## The second reader's verdict

An outside test of the fixes read the change, and did not run it. The old test's setup was wrong, and the new one is as strict.
