# T904: after an outage, a gateway that drains its backlog slowly pages every team

Area: Late data

## How it showed

An outside test of the core had a gateway forward one scrape a minute for each of 100 teams, in order, with a fifth of spare capacity. All nodes were down for 80 s. Two minutes later the outage's holds ended, while the gateway was still 60 s behind. An alert with a range of 70 s gave 98 and 99 false pages in two runs. 1a1dfa2e has it too.

## The cause

An intake [finds queues](../queues-in-front.md) by the targets that it has seen on time, and a restarted one has seen none. Each tenant's own hold for a backlog lasts 45 s, and its requests were 48 s apart.

The same happened without a restart, after the load balancer had been down for over a horizon. So great a leap in a target's age was taken for its clock's.

## The rule, and the fix

An outage explains old points. For three horizons after its start, or after 30 s in which it stored nothing, an intake takes a late target to be behind, unless its points are over two hours old. A leap across such a time is no clock's. The queue then lasts while it shrinks, as any does.

The first try took slow clocks for that queue. A row of `TestFaults`, with half of the agents three minutes behind, caught up after 172 s where 120 are allowed. So a target that comes again at the same age is a slow clock, and three of those in a row end the presumption for all.

To wait for each target to gain on itself needs no outage. But with three nodes, a target came to the same one only every 144 s, which is after the holds have ended.

A gateway that alone was cut off for over a horizon, while the nodes went on storing, is still taken for clocks that were set back. That was read, and not played.

## The cost

If over a quarter of a node's tenants have slow clocks, they pass for a queue after its restart, until three have come twice.

## The tests

`TestAGatewayIsAwaitedWhileItDrainsTheBacklogOfAnOutage` failed before. `TestSlowClocksPassForAQueueOnlyJustAfterARestart` guards the other side.
