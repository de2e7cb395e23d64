# K26: until an upgrade is finalized, a node with only the query role trusts a wrong clock

**This bug is open.** It is what the fixes of [K16](bug-k16-node-without-replicas.md) and [K24](bug-k24-query-by-a-time-in-doubt.md) leave.

## How it shows

Two real nodes began with the program from before cluster version 3, and were restarted with the new one. One had only the query role, and a clock that was two hours ahead, two hours behind or 400 days ahead. It answered a query that named no time with nothing, and called that complete. Queries that named their time were right. By reading, it also judges and dates tokens, and dates rule groups, by that clock.

## The cause

Such a node learns the time by the call `heartbeat.time`, which it may use only from cluster version 3. Until then it has nobody to ask, and does not doubt its clock.

## The test

`TestANodeWithOnlyTheQueryRoleTrustsNoWrongClockBeforeAnUpgradeIsFinalized`, in `internal/heartbeat`.

## What is planned

No fix has been tried. Doubting the clock until the upgrade is finalized would mark every such answer of every healthy node. It could instead ask those nodes that the catalog knows to run the new release.
