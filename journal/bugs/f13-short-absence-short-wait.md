# F13: after a short absence of a node, senders got less than their retry horizon

Area: Late data

## How it showed

A node stopped cleanly and came straight back, while other senders were seen to use a load balancer. A sender that then waited over 25 s paged. So did a new sender that waited over 20 s after a node was away for seconds. Both had long been listed in on-call.md.

## The cause

The wait was in proportion to the absence, since common senders back off in proportion to it. But the promise is a whole retry horizon.

## The fix

From cluster version 4 on, a clean stop is a loss like any other, with a freeze of one horizon, and series that have never been seen wait throughout. The two shortcuts remain only for logs of earlier versions.

## The tests

`TestASenderWithALongFirstBackoffIsAwaitedAfterAShortAbsence` is the case that first showed it. It was marked as failing, and passes now.

## What it cost

Every clean stop delays the doubtful alerts of all tenants by 90 s, where it was 25 s, and only for tenants that used the node. A rolling restart of four nodes held a watermark 128 s behind the clock, where 47 s had been the limit.
In the simulation's `quick-restart`, the median of doubtful pages went from 17 s to 46 s, and the slowest from 104 s to 106 s. Alerts whose series had arrived took 17 s, as before. [Some checks were replaced](../changed-fault-tests.md#series-that-stop-with-a-lost-node).

## What failed first

Nothing.

## How it was attacked

A second reader found that a clean stop for good also held the hosts that died with it, which is [F18](f18-a-host-that-died-with-a-node-never-paged.md). With that mended, the scenario `gone` shows that a clean stop holds for exactly one horizon.
Random runs of stops, losses and restarts never moved the watermark back.
