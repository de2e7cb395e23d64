# E436: if a node and the bucket fail together, a long rule delays the pages of its whole group

Area: Late data

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** other (late pages)
- **Takes:** a rare combination: one node and the bucket are out of reach at once
- **Promise:** "While the bucket is down, writes go on, and so do queries and rules over the last three hours" (D10). "All other rules go on" (docs/rules.md, "Deferred evaluations"). The target for such a page after a node fails is 25 s (docs/guarantees.md).
- **Shown:** 3 of 3 runs. With only the node down (`--control`): 0 of 1. With only the bucket down (`--no-kill`): 0 of 1.

On three nodes, 15 tenants have a group with `max_over_time(cpu[8h]) > 5` and `live > 5`. Six more have only the second rule. The two faults come, and 20 s later `live` rises.

In four or five of the 15 tenants, the page takes at least 75 s, and comes only when the tenant's hold ends. All other pages, and all in the controls, take 20 to 25 s. A group that had been split before the node died is on time.

## The cause

Likely, by reading. The group's new leader has no cached block. `isDamaged` in internal/query/read.go wants the word of every replica, the dead one too, so the long query takes `unservedLimit`, 10 s. Only a regular window splits a group, and those are held. So the early pass includes that query, and `planNextPass` in internal/ruler/early.go rests 20 times as long as the pass took.

## The fix

A rule that reads over an hour back, and whose early query has found a partition unreadable, is left out of its lane's early passes for three minutes (`internal/ruler/out_of_reach.go`). The pass that found it earns no rest.

That pass still waits for the rule twice, for 20 s in all, and so does one in each three minutes of a longer hold. `isDamaged` is unchanged: a replica that is only paused may yet have the block.

## The test

`TestAnAlertPagesOnTimeInAHoldThoughAnotherOfItsGroupWaitsForABlock`.
