# K26: until an upgrade was finalized, a node with only the query role trusted a wrong clock

Area: Clocks

It is what the fixes of [K16](k16-node-without-replicas.md) and [K24](k24-query-by-a-time-in-doubt.md) left.

## How it showed

Two real nodes began with the program from before cluster version 3, and were restarted with the new one. One had only the query role, and a clock that was two hours ahead, two hours behind or 400 days ahead. It answered a query that named no time with nothing, and called that complete. Queries that named their time were right. By reading, it also judged and dated tokens, and dated rule groups, by that clock.

## The cause

Such a node learns the time by the call `heartbeat.time`, which it used only from cluster version 3. Until then it had nobody to ask, and did not doubt its clock.

## The fix

It asks at every cluster version. The call changes nothing, and an older node merely refuses it. Until some node answers, the time is in doubt, as after any start.

## The tests

`TestANodeWithOnlyTheQueryRoleTrustsNoWrongClockBeforeAnUpgradeIsFinalized` was the marked test. It now also demands that the doubt ends. `TestANodeWithOnlyTheQueryRoleDoubtsItsClockUntilAnotherCanTellItTheTime` has a peer that refuses the call. Both fail without the fix. The first case, on two real nodes, gave the right answer with each of its three clocks. While the other node still ran the older program, the answer was marked.

## What it cost

A query node that is upgraded before every intake and every replica of the first partition marks answers that name no time, after waiting for 8 s, and takes no rules and issues no tokens. That ends when it reaches an upgraded one, and it tries one a second. So upgrade such nodes last.

## What failed first

Nothing.

## How it was attacked

A second reader saw both tests fail without the fix, and read the change without finding a fault. No mixed cluster was run again.
