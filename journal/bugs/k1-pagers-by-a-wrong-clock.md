# K1: one node with a wrong clock dropped pages, ignored silences and deleted them

Area: Clocks

## How it showed

One node of three started two hours ahead. It was rightly not ready, but for the tenants whose first partition it led, silenced alerts paged, firing alerts were resolved and new ones never paged. Six days ahead, the silences were deleted. A step on a node without the intake role did the same, and so did a step back that a backlog seemed to confirm.

## The cause

Pagers went by the time of the node's intake, even when that was outvoted, and by the raw wall clock on a node without one.

## The fix

A node has one time, `heartbeat.NodeTime`. It is the node's own steady time, which every node now has, unless the cluster's is over 5 s from that. Pagers, the ruler, tokens, retention, resharding and dashboards are all handed it.

It also knows when it is not to be trusted: until another clock has had a say after a start, and while it is far behind the logs. A pager sends and commits nothing meanwhile. The pager that runs without a log goes on, since it exists for when nobody else can be reached.

The machine's own clock is still read by the heartbeats, by the intake to widen the range of timestamps that it accepts and to time its flushes and limits, and for the dates on which members joined. `TestOnlyKnownPlacesTakeADateFromTheMachine` keeps new direct readings out. It does not see which clock a part is handed.

Making such a node give up its partitions would have cost a majority when a second node is down, and would not have helped tokens or retention.

## The tests

`TestAPagerDoesNotGoByTheClockOfANodeThatIsOutvoted`, `TestAStepOnANodeWithoutAnIntakeExpiresNoSilence` and `TestAStepBackDuringABacklogUnmutesNothing` are the cases on real processes that first showed the bug. They fail with a binary of 18c2b0d, and pass now. `TestANodeGoesByTheClustersTimeIfItsOwnIsWrong` does it on a fake clock.

## What it cost

A node's pagers begin a second or two after its start, or after five if no intake is up.

## What failed first

See [K3](k3-no-majority-against-a-clock.md): a node that heard only its own intake took that for a majority.

## How it was attacked

With the wrong node in either role, ahead and behind, and with a second node going down afterwards.

A second reader ran the first cases again, and they passed. Wrong clocks on nodes without replicas showed [K16](k16-node-without-replicas.md), and a query without a time showed [K17](k17-query-by-a-wrong-clock.md). Both are fixed.
